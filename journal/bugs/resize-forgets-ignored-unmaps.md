# A resize forgot that its LUN ignores unmaps

## How it showed

By reading, and then on tgt behind a relay. After a resize, an owner believed an unmap on a LUN that had been seen to ignore one. That can [lose a trim](repeated-trim-trusts-cached-zeros.md).

Who found it was not recorded.

## Cause

One byte in the copy of the fence says so. A resize zeroed the old copy with the new space, and the first login at the new size began a fresh one.

## Fix

Zeros never cover the copy that a session uses. The takeover after the switch zeroed that sector already, since any login could put the copy back. The new URI names the old place, and a login that finds no copy
at the new one takes the byte from there. If that sector cannot be read, it unmaps no more.

Growth by exactly 64 KiB puts the new superblock on the old copy. The command then adds `unmap=no` to the URI.

## Test

`a_resize_remembers_that_its_lun_has_ignored_an_unmap` in `crates/array/tests/iscsi_errors.rs`.

## Cost

One more read at the first login after a resize, and a new option in the stored URI.

## Attack

Growth by exactly 64 KiB that was given up after its superblock had been written lost the byte: the old URI stayed in force, and the next login found no copy. That was shown on tgt behind a relay, by
`a_resize_that_covers_the_mark_and_is_given_up_forgets_no_ignored_unmap` in `crates/array/tests/iscsi_errors.rs`. A login that finds a superblock in that sector now unmaps no more, as when it cannot read the old copy.
So after such a resize a sound LUN gets no space back from trims either, until its disk is removed and added again.

At first the command added `unmap=no` only if it found the byte set, which missed a LUN whose first ignored unmap fell within that resize (`a_resize_that_covers_the_mark_forgets_no_unmap_that_is_ignored_meanwhile`).
It no longer looks, so a sound LUN stops giving space back after a resize that covers the copy, too. Writing the byte ahead to the new place was rejected: a resize that was given up would leave a stray fence for `disk add` to find.
