# A takeover cut an RBD roll-back short

## How it showed

A tester of the arrays attached a disk during `rbd snap rollback`. The roll-back failed, and the guest read a mix of the snapshot's data and its own, although the image had a stamp.

## Cause

The login asked for the exclusive lock, and `rbd` gave it up and cancelled the rest. The stamp is in the last object, which had not gone back yet.

## Fix

A login waits while a live client has the lock, and names it. The stamp then shows the whole roll-back.

A roll-back that dies leaves the same mix, and its lock. So on an image with a stamp, a login breaks only the lock of a client that a fence has banned.
Otherwise the disk waits until the operator repeats the roll-back, or removes the lock.

The first fix broke that lock, and recorded a count that the image had never had, so that the disk stopped as rolled back. A tester of the fix then interrupted an `rbd flatten`.
The only way on was `--accept-restore`, which dropped acknowledged writes.

## Test

`a_login_waits_for_a_roll_back_and_then_notices_it` and `an_image_with_a_stamp_waits_until_a_lock_that_was_left_behind_is_removed` in `crates/array/tests/rbd_rollbacks.rs`.

## Cost

Ceph does not say what a holder is doing. So a disk also waits for an `rbd flatten` that has got the lock, and one with a stamp needs `rbd lock rm` after any program has died with it.

## What is left

librbd has no call that only tries the lock, so a roll-back that begins between the look and the request is still cancelled. If a third program breaks a dead roll-back's lock first, no evidence remains. Both are from reading.
