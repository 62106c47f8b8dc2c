# A retried migration succeeded, and left its guest with a dead disk

A tester of the hook's fixes found this. [The source's watch](cut-at-switch-over-lets-a-stale-guest-win.md#the-fifth-fix-the-source-watches-its-guest) had caused it, and no release had that.

## How it showed

A guest at a printed address had once been paused. Its live migration was cancelled, and run again with the same address. libvirt reported success, every write of the guest failed, and the disk stayed at the source.
A save and a restore in place of the second try did the same, since [the save ends the address](saved-source-loses-a-printed-disk.md).

## Cause

The source had ended the disk's migration, and so the address. Its socket still accepted QEMU, and the hook passed an ended address by, even for an arrival. `migrate --abort` could already do the same.

## Fix

The hook refuses an arrival or a restore at an ended address. The guest runs on at its source, or keeps its saved memory. Nova's guests are refused too, except at the resume of a managed save.

## Test

`a_guest_does_not_migrate_to_an_address_that_has_ended` and `a_guest_is_not_restored_at_an_address_that_has_ended` in `lab/e2e/tests/guests/printed.rs`.

## Cost

Such a retry needs `disk migrate --to` again. A saved guest that had lost a disk is restored only once its definition has a working address for it.
