# A takeover cut an RBD roll-back short

## How it showed

A tester of the arrays attached a disk during `rbd snap rollback`. The roll-back failed, and the guest read a mix of the snapshot's data and its own, although the image had a stamp.

## Cause

The login asked for the exclusive lock, and `rbd` gave it up and cancelled the rest. The stamp is in the last object, which had not gone back yet.

## Fix

A login waits while a live client has the lock, and names it. The stamp then shows the whole roll-back.

A roll-back that dies leaves the same mix, and its lock. So before a login breaks a lock whose holder no fence has banned, it records a count that the image has never had, and the disk stops as after a roll-back.
That record comes before the ban, so a taker that dies in between leaves the evidence.

## Test

`a_login_waits_for_a_roll_back_and_then_notices_it` and `a_program_that_falls_silent_with_the_lock_is_banned_and_counts_as_a_roll_back` in `crates/array/tests/rbd_rollbacks.rs`.

## Cost

Ceph does not say what a holder is doing. So a disk also waits for an `rbd flatten` that has got the lock, and one with a stamp needs `--accept-restore` after any program has died with it.

## What is left

librbd has no call that only tries the lock, so a roll-back that begins between the look and the request is still cancelled. If a third program breaks a dead roll-back's lock first, no evidence remains. Both are from reading.
