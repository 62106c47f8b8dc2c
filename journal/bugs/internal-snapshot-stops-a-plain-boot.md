# An internal snapshot stopped a plain boot

A tester of the hook found this.

## How it showed

A guest's stored definition had an old run's ticket, as after `virsh migrate --persistent`. Once a later run had an internal snapshot, every boot was refused.

## Cause

[The check for a revert](internal-snapshot-is-reverted-unchecked.md) sought the ticket in the snapshot's whole description, into which libvirt copies the stored definition.

## Fix

It looks only in the snapshot's `<domain>`.

## Test

`only_a_snapshot_of_that_runs_memory_counts` in `crates/tandem/src/libvirt/snapshots.rs`.
