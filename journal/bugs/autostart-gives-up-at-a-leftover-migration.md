# An autostart gave up at a leftover migration

## How it showed

A tester of the hook left a migration on record, as a power cut does, and kept etcd away for 30 s. The guest was never started, although a plain `virsh start` worked.

## Cause

The process that waits for the disks ran a plain attach, which a migration's source refuses. A refusal ends the wait.

## Fix

It leaves a migrating disk to the start that follows, as it does one that is attached elsewhere.

## Test

`an_autostart_that_has_waited_for_etcd_ends_a_leftover_migration` in `lab/e2e/tests/guests/libvirt.rs`.

## Cost

None.
