# A detach never drained while unfinished write-throughs were left

## How it showed

In a random run of the simulator, a LUN's disk was detached soon after a takeover. Its caretaker then kept one dirty sector for ever, although every fault had been lifted. No data was lost.

## Cause

A new owner rewrites the ranges that the last one was writing through, and logs any that the array fails. It does so on destage's permits, and only while it takes writes.
When the epoch began to close, the rewriting waited for writes to resume, with a permit in hand. Destage waits for all work that is overdue on its permits, so the closing drain never began.

## Fix

The rewriting gives its permit back when the owner stops taking writes, and waits without one. What is left stays listed on the volume for the next owner, as before.

## Test

`a_detach_drains_although_some_unfinished_writes_are_never_rewritten` in `lab/sim/tests/rules/unfinished_writes.rs` fails without the fix.

## Cost

There is none.
