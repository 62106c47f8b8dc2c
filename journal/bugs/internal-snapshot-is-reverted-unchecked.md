# A guest went back to an internal snapshot unchecked

A tester of the clients found this.

## How it showed

On libvirt 11.3, a guest had a qcow2 root and a disk of Tandem's in `<qemu:commandline>`. `virsh snapshot-revert` succeeded, and the old memory overwrote later writes (17 acknowledged, 3 on disk).

## Cause

That libvirt loads the snapshot through QEMU's monitor. QEMU has no `-loadvm`, and the hook gets no `restore` call, so the start passed for a boot.

## Fix

`prepare` checks a start as a restore if its definition has the ticket of a listed internal snapshot of memory. libvirt can go back only to a snapshot that it lists.

## Test

`the_definition_of_an_internal_snapshot_starts_only_if_the_operator_vouches` in `lab/e2e/tests/guests/tickets.rs`. It writes the list itself, since the tests' libvirt is older.

## Cost

libvirt has ended the running guest before the hook can refuse, so that guest must be booted again.
A definition that was copied from that same run of the guest does not boot until the snapshot is deleted, or the ticket is taken out of it.
