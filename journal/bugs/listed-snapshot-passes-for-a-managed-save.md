# A listed snapshot of memory passed for a managed save

## How it showed

A tester of the hook took a snapshot of a guest's memory, ended the run with `virsh managedsave`, and gave the snapshot's file to `virsh restore`. The guest resumed, and overwrote what it had written since.

## Cause

The hook took the existence of a managed save for proof that it was the file being restored. It also took a snapshot's description that it could not read for none.

## Fix

The ticket is believed only if libvirt, or its I/O helper, has the managed save open while the hook runs. An unreadable description counts as a snapshot.
Refusing both files until the snapshot is unlisted was simpler. It would have kept guests from resuming after their host's reboot, which the manual allows.

## Test

`a_snapshot_of_memory_does_not_pass_for_the_managed_save_of_its_run` in `lab/e2e/tests/guests/tickets.rs`.

## Cost

A hook that may not read libvirt's `/proc/PID/fd` refuses such a managed save too, until the snapshot is unlisted.
