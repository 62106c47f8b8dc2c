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
