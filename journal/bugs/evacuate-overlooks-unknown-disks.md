# `host evacuate` let a host go whose flash had disks that etcd lacked

## How it showed

A host's flash was away during a recovery, and was put back. It had the last copy of an acknowledged write. `status` warned of that, but `host evacuate` said that the host could be switched off.

Found by a tester of the fixes to backups.

## Cause

The command goes by etcd's entries. It compares the host's ledger with those, but passes over records from before the last recovery.

## Fix

It fails with `unknown-disks` if the host runs, and its ledger lists it as a holder of a disk that is not at rest and that etcd lacks. `tandem recover` brings that disk back.

## Test

`flash_that_was_away_during_a_recovery_is_named_and_halts_nothing` in `lab/e2e/tests/recover.rs`.

## Cost

One read of etcd for each such record in the ledger. Nothing can tell this of a host that is off.
