# A ledger that was read late kept a missing drive from leaving

## How it showed

In seeds 670102926, 670158051 and 670182286, at a5f79879, a host never let a lost drive go. No data was lost, but a later power cut could have needed an operator.

## Cause

A drive leaves only once no write set names an earlier run of its host, in etcd or in the host's ledger. The ledger's record of a disk is renewed only while the host follows that disk.
In the first seed the flash stalled at the start, so the ledger was read late. By then a disk had dropped the host, which had stopped following it. Nothing renewed its record, so the wait had no end.
That account is inferred from the trace and the code. The stale record itself was not printed.

## Fix

The wait now follows each disk that it is waiting for.

## Test

In one build with a switch for the fix, all three seeds failed with it off and passed with it on.
No story holds the fix yet. `a_missing_drive_is_let_go_although_a_late_ledger_lists_a_disk_that_has_left` in `lab/sim/tests/several_drives.rs` was written for it, but passes without it too.
So did its variants, in which the disk left before the restart, the host was a mirror, or the stall lasted two minutes. The seeds must have some further condition, which has not been found.

## Cost

The host briefly watches a disk that it would have watched at the start.
