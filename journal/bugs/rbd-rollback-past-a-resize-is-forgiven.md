# The roll-back of an RBD image to before a resize was forgiven

## How it showed

A tester of the clients took a snapshot of an image without a stamp, wrote, grew the disk, wrote in the new space, detached it and rolled it back.
`disk drain`, `detach` and `remove` succeeded on an image of half the disk's size. An attach advised `disk resize`, and after that the guest read older data from below the cut.

## Cause

No command at rest looked at the image's size. The latest [samples](rbd-rollback-goes-unnoticed.md#samples) went with the image's end, and the lowest were older than the snapshot.

## Fix

Those commands refuse an image that is smaller than its disk. An owner lists the sizes of the image's snapshots at its login, and the latest write below each keeps its sample.
A resize brings a new login, so no later snapshot is smaller than the disk.

Taking every image that has a snapshot's size for rolled back was rejected. A shrink that undoes a resize would then [cost the dirty data](regrown-rbd-image-loses-its-dirty-data.md) again.

## Test

`a_roll_back_to_before_a_resize_is_noticed…` in `crates/array/tests/rbd_rollbacks.rs`, and `no_command_calls_an_image_complete_that_is_smaller_than_its_disk` in `lab/e2e/tests/arrays/ceph.rs`.

## Cost

A login reads up to eight more samples, for the eight largest of those sizes. A disk whose image has shrunk is removed only after `disk resize`, or with `--discard`.
