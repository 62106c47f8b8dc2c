# An owner that was cut off from its log never made way

A tester of the core found two cases in which no holder drained the disk, so that reads waited for as long as the cut lasted.

## While the index loads

Only a read that had found its place in the index counted as stranded. One that waits for a load which has stalled now counts too.
The test is `an_owner_makes_way_although_its_reads_wait_for_the_index` in `lab/sim/tests/caretakers.rs`. The fix costs nothing.

## What is left: a migration that timed out

An owner does not make way while a migration is on record, because the caretaker would then take mirrors, and the owner could not take the disk back. `disk migrate --abort` ends the wait. No fix has been tried.
