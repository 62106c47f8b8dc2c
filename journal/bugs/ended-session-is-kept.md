# A LUN that was unmapped for a moment was never used again

## How it showed

Found by a tester of the clients and connectors. On tgt, a LUN was deleted and, 3 s later, mapped again as it was. Cold reads and `drain` then waited until the daemon was restarted. Nothing was lost.

## Cause

When the look at the reservation failed, the session ended with that command's own fault, and gave the same to every later command. A rejection tells the owner that its connection still works,
so it never logged in again. A medium error there would have failed every later read.

## Fix

A session that has ended reports only faults that make its owner log in again.

## Test

`a_session_whose_look_at_its_reservation_fails…` in `crates/array/tests/iscsi_errors.rs`.

## Cost

None.

## Attack

Four clients wrote, zeroed and read a disk on tgt, thick or thin, in three runs of 90 s. The LUN was unmapped for up to 3 s at a time, 26 times. In between the target was restarted, the disk grew, and its owner was killed, paused for 7 s or replaced by force.
None of 57,000 requests got a wrong answer, no client was left waiting, and each run ended with a drain that left the right data on the LUN.
