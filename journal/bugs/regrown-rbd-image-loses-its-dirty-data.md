# A regrown RBD image opened only without its dirty data

## How it showed

A tester of the [samples](rbd-rollback-goes-unnoticed.md#samples) shrank an attached image, and grew it again with `rbd resize` or with 0.4.0's `disk resize`. The disk stopped as rolled back, and `--accept-restore` dropped acknowledged writes.

## Cause

Only this release's `disk resize` withdrew the samples of the lost end.

## Fix

Any login or command that reports the shrink withdraws them. That needs no fence, since it only takes samples away, by compare-and-set.
Ignoring every sample that reads as zeros would also have hidden the roll-back of writes to fresh space.

## Test

`a_shrink_that_a_login_has_reported_is_no_roll_back_whoever_undoes_it` in `crates/array/tests/rbd_rollbacks.rs`.

## Cost

A shrink that is undone before Tandem has seen it still stops the disk, which has indeed lost data. The manual says how to remove the samples, which keeps the dirty data.

## An image with a stamp

A tester of the clients found the same on an image with a stamp, as 0.4.0 has it too. Every shrink cuts that off, even one that leaves all of the disk, and a missing stamp was a roll-back.

A roll-back gives an image the size of one of its snapshots. So if no snapshot ends before the stamp's place, an image that does has been shrunk. Its owner then writes the stamp anew, and whoever reports the shrink deletes the stamp's record.
Leaving every such image to the samples was rejected: a roll-back to before a resize would have lost the stamp's certainty.

Tests: the one above now has such an image, and `an_image_that_ends_before_its_stamp_has_gone_back_only_if_a_snapshot_does_too` follows it.

A tester of the arrays read in that fix that deleting the smaller snapshot would hide a roll-back to it, even one that had stopped the disk. Each stamp now says whether it fitted all snapshots when it was written.

Cost: each stamp lists the image's snapshots, which librbd has in memory. An image that had such a snapshot, or whose last stamp is 0.4.0's, still stops after a shrink, and the manual says how to keep its dirty data.

## What is left

A tester of the arrays cut only the spare MiB off a detached disk's image, which takes the stamp and none of the disk. `disk drain` passes. But if the image gets a snapshot, or is grown again, before the next attach, that attach stops the disk as gone back.
`has_gone_back` excuses a stamp that is cut off, and keeps its record. `Connection::check_size` deletes that only if part of the disk is missing too. Deleting it in both has not been tried, and would help only if a command runs between the two steps.

No data is lost, and the disk goes on after [the manual's](../../docs/ceph.md#roll-backs) `rados rm` of the record. [`rbd_image_cut_to_its_disk_stops`](../../lab/known-issues/rbd_image_cut_to_its_disk_stops.py) shows both cases.
