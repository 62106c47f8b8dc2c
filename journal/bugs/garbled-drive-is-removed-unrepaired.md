# A drive with damaged records was removed before their repair

## How it showed

A tester of the drives turned one of a mirror's drives to zeros while the owner was down. `host drive remove`, without `--force`, returned at once. After a restart the mirror no longer knew that it lacked anything.
The owner came back with blank flash, and the disk opened without its last writes, in silence.

## Cause

A suspect drive is still read. The move found each record damaged, which takes it off the map, and then saw nothing left to move. The drive was marked as removed, and the only trace of the loss was in memory.
The same held for one rotten record on a drive that works.

## Fix

A segment that has lost a needed record is not freed, and the drive stays a member until the owner confirms the repair and the ledger has a commit point past the record (`DamagedIsNotMoved`).
That may never happen, and `--force` used to do nothing for a drive that works. It now moves the intact records, waits 5 s for the repair, and then gives the drive up, which every later start knows of.

## Test

`a_drive_leaves_with_the_trace_of_a_loss` in `lab/sim/tests/rules` fails without the rule. `only_force_removes_a_drive_with_a_rotten_last_copy_and_the_loss_is_reported` has the way out.

## Cost

Such a removal waits for the disk's owner.
