# Under OpenStack, a stale copy took the disk

A tester of the clients found this.

## How it showed

A live migration's destination was cut off at the switch-over. libvirt resumed the source, which wrote on. When the destination's daemon was back, the copy there took the disk and overwrote those writes (46 acknowledged, 33 on disk).

## Cause

A source [doubts an arrival](cut-at-switch-over-lets-a-stale-guest-win.md) only if the hook has announced it, and the hook passed Nova's disks by.

## Fix

The destination's hook announces an incoming QEMU on each volume that is migrating to it, and the source's reports the departure (`libvirt/nova.rs`). Cinder's `--from` still decides who may migrate.

## Test

`a_copy_at_the_destination_does_not_take_a_volume_from_a_guest_that_runs_on` in `lab/e2e/tests/guests/nova.rs`.

## Cost

An NBD guest's first write at its destination waits for libvirt's answer or the source's hook. A migration fails if etcd is away for 30 s as its destination's QEMU starts.
