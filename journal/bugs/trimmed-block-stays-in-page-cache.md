# A trimmed block read as its old data, from LIO's page cache

## How it showed

LIO served a block device with `fileio`. A guest wrote a block, trimmed 16 MiB around it, and read that block's data again after a drain and a move.

Who found it was not recorded.

## Cause

Such a LUN promises that unmapped sectors read as zeros. But LIO passes the unmap to the device, and leaves its own page cache as it was. The host reads back only 64 KiB at each end, and those were not in the cache.
Ends that were zeros before would have passed as well.

## Fix

An unmap is believed on its ends alone only once the LUN has been seen to turn data into zeros (`iscsi/unmapping.rs`).

- `disk add` writes one sector in the last granule of the journal's ring, unmaps that granule, and reads it. It notes `unmap=tried` in the stored URI, or else `unmap=no`, with a warning.
- It does so only if that granule and a frame's length before it are zeros, so it can harm no frame. A LUN may therefore be untried, as are those of 0.2.0, of `disk add --recover`, and of a pool that was full.
- On an untried LUN the owner makes the same trial, once in a session, at its first trim that is longer than its ends. No other write runs meanwhile. If that has no result either, all of the trim is read back.
- Until a session has seen data go, it also reads the ends before it unmaps them. That brings them into any page cache, so a LUN that is changed to `fileio` later is caught at the first end that has data.

Reading every trim back was rejected, since `mkfs` or a resize would read the whole of the new space. Writing the trial's sector into the trimmed range was rejected, since a crash could leave it on the disk.

## Test

`a_lun_that_ignores_an_unmap_as_it_is_added_is_never_unmapped` in `crates/array/tests/iscsi_errors.rs`, and the two tests after it.

## Cost

`disk add` sends a few more commands to a thin LUN, and the stored URI has a new option. Each unmap reads up to 128 KiB more, until its session has freed data. An untried LUN whose journal has gone all the way round reads
all that its guest trims until then.

## Attack

- A `disk add` that was refused could [leave the trial's sector in another disk](refused-add-writes-in-another-disk.md).
- An untried LUN with data at the end of its ring read all of a resize's new space. On tgt, a growth by 64 GiB had read 7 GiB when it gave up after 30 s, and a repeat starts again. New space is nobody's until it has been zeroed,
  so the trial is now made there, and the same growth takes 0.3 s (`a_resize_of_an_untried_lun_does_not_read_all_of_its_new_space`).
- A trial that fails writes zeros over its sector. A second `disk add` at the same moment could take those for the work of its own unmap, and store `unmap=tried`. So `disk add` now needs two trials in a row to work, and one other command can spoil only one
  (`another_commands_zeros_do_not_pass_for_an_unmap`, in which a relay plays the other command).

Nothing else was found. On tgt, an owner was killed between its trial's write and its unmap, in the ring and in new space. After the takeover and each of the resizes that followed, every byte of the disk was right.
A forgotten disk's LUN was not written by `disk add` at its own size or at two others, nor with `--recover`, and its journal's data came back.
On LIO, with `iblock` and with `fileio`, the stored option outlived a new portal, a new password, two resizes and a recovery. `disk add --recover` drops it, and the owner's own trial then stood in for it.

[The runs under load](forged-fence-lets-stale-owner-in.md#attack) used LUNs that `disk add` could not try, with old data all over their spare space. On tgt, owners were also killed or paused in a resize's trial, and the disk was then
grown to another size. Every block was right. A `disk add` that was cut off could still [leave its sector in a larger disk](cut-off-add-writes-in-a-larger-disk.md), which is fixed.
