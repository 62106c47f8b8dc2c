# `host evacuate` let a host go whose flash had disks that etcd lacked

## How it showed

A host's flash was away during a recovery, and was put back. It had the last copy of an acknowledged write. `status` warned of that, but `host evacuate` said that the host could be switched off.

Found by a tester of the fixes to backups.

## Cause

The command goes by etcd's entries. It compares the host's ledger with those, but passes over records from before the last recovery.

## Fix

It fails with `unknown-disks` if the host runs, and its ledger lists it as a holder of a disk that is not at rest and that etcd lacks. `tandem recover` brings that disk back.

## Test

`flash_that_was_away_during_a_recovery_is_named_and_halts_nothing` and `a_host_is_not_let_go_with_the_dirty_flash_of_a_cluster_that_etcd_has_lost` in `lab/e2e/tests/recover.rs`.

## Cost

One read of etcd for each such record in the ledger. Nothing can tell this of a host that is off.

## Attack

A tester of the fixes to the operator's commands showed that the ledger was read only if the host had joined. etcd was lost, blank flash founded a new cluster, and a host's old flash was put back, with the last copy of a write. `status` was critical, but the evacuation exited 0.
The ledger is now read of any host that gives it. That also refuses flash which really is another cluster's, until it is taken out or erased, or its daemon is stopped.

No evacuation was refused wrongly: not after a disk had been discarded while its mirror was down, nor for a host that was dead or paused. Where the missing disk had been added again, added and removed, or had lost its volume, `tandem recover` brought it back stopped, and said how to discard it.

A tester of that second fix evacuated a host 123 times beside a backup job: while it ran, after it was killed, and straight after its restart. Each exited 0 within half a second. A paused host took 4.6 s, as before the fix. The old flash with the last copy is now refused, and flash whose disk had been detached is not. Nothing was found.
