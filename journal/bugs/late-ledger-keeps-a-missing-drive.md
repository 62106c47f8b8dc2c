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

`a_missing_drive_is_let_go_although_a_disk_has_left_while_the_ledger_took_no_record`, in `lab/sim/tests/several_drives.rs`, fails without the fix. Its ledger is read in time, and stalls while the disk leaves.
The dead drive must not be replaced before the check, because reading a new drive makes the host follow the disk again.

The first story for this bug, `…although_a_late_ledger_lists_a_disk_that_has_left`, passed without the fix too. It replaced the drive at once, and a host follows the disks of its ledger when it first reads that.

## Cost

The host briefly watches a disk that it would have watched at the start.
