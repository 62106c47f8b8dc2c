# A start that followed an offline migration at once took the disk

## How it showed

As in [libvirt-leftover-intent-steals-disk.md](libvirt-leftover-intent-steals-disk.md), but with no pause before `virsh start`, and also when the destination had a definition already.

Found by the review of eb67427.

## Cause

The same. This form rules out any fix that only waits for the migration's traces to grow old.

## Fix

An offline migration ends with libvirt storing the marked definition in `/etc/libvirt/qemu`. A mark that is stored there announces nothing. A live migration stores its definition only after `prepare`.

## Test

`a_migration_that_moves_no_guest_lets_none_start_at_its_destination` in `lab/e2e/tests/guests/libvirt.rs`.

## Cost

The hook knows where the system's libvirtd stores definitions.
