# The roll-back of an RBD image to before a resize was forgiven

## How it showed

A tester of the clients took a snapshot of an image without a stamp, wrote, grew the disk, wrote in the new space, detached it and rolled it back.
`disk drain`, `detach` and `remove` succeeded on an image of half the disk's size. An attach advised `disk resize`, and after that the guest read older data from below the cut.

## Cause

No command at rest looked at the image's size. The latest [samples](rbd-rollback-goes-unnoticed.md#samples) went with the image's end, and the lowest were older than the snapshot.

## Fix

Those commands refuse an image that is smaller than its disk. An owner lists the sizes of the image's snapshots at its login, and the latest write below each keeps its sample.
A resize brings a new login, so no later snapshot is smaller than the disk.

A tester of the arrays hid such a roll-back again, by trimming that one write. So an image that has exactly a snapshot's size now keeps the samples of its lost end too, and they stop its disk once it has its size again.
The samples below each size are for a snapshot that is deleted before Tandem has looked.

## Test

The two tests `a_roll_back_to_before_a_resize_is_noticed…` in `crates/array/tests/rbd_rollbacks.rs`, and `no_command_calls_an_image_complete_that_is_smaller_than_its_disk` in `lab/e2e/tests/arrays/ceph.rs`.

## Cost

A login reads up to eight more samples, for the eight largest of those sizes. A disk whose image has shrunk is removed only after `disk resize`, or with `--discard`.
A shrink to exactly a snapshot's size [stops the disk](regrown-rbd-image-loses-its-dirty-data.md) if it cuts a sampled write off. The manual says how to keep the dirty data.

## A deleted snapshot

Another tester of the arrays made that trim, rolled back, and deleted the snapshot before `disk resize`. The image then passed for a shrunk one, and the guest read older data from below the cut.
Every image now has [a stamp](rbd-rollback-goes-unnoticed.md#a-stamp-past-every-snapshot), which remembers that a snapshot ended before it.

Test: `a_roll_back_to_before_a_resize_stops_its_disk_although_the_snapshot_is_deleted` in `lab/e2e/tests/arrays/ceph.rs`.
