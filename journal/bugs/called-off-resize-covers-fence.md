# A resize that was called off could leave a LUN without the copy of its fence

## How it showed

On tgt, a resize by exactly 64 KiB was interrupted as its new superblock was written. The guest went on, and the sector that had held the copy of the fence still held that superblock.
Had the target then forgotten its reservations, that sector would not have stopped an old owner. No data was seen to be lost.

Found by a tester of [the fix for changes that are given up](change-stops-guest-for-outage.md#attack).

## Cause

The least growth puts the new superblock on that copy, and each login writes the copy again. A change that was given up used to end its claim, so a login followed.
Since [it lets the guest go on](change-stops-guest-for-outage.md), one followed only if it had timed out.

## Fix

Whenever a change is given up after it has held writes, the owner logs in again.

## Test

`a_resize_that_is_called_off_while_it_holds_writes_logs_in_again` in `lab/sim/tests/changes.rs`. The simulator has no such copy, so it counts logins. The case on tgt was repeated by hand.

## Cost

One login.
