# A paused guest that was migrated was never told that its disk had grown

This is still open on QEMU before 9.0.

## How it showed

A disk grew while its vhost-user guest was paused. The guest was migrated, and resumed at the destination. It kept the old size.

Found by a tester of [the fix for a paused guest's resize](paused-guest-misses-resize.md#attack).

## Cause

The source's relay [owed it a notice](paused-guest-misses-resize.md), which it could not give to a stopped device. The destination's QEMU read the new size as it started, so the relay there took the size for told.

## Fix

If a device's first rings have been used already, its guest comes from another VMM. The relay then sends one notice, whatever size that QEMU has read.

QEMU 7.2 gets the notice too, but passes it on only if the size differs from the one that it has read. So only a false size would make it tell the guest, and that is worse than an old one.
The guest sees the new size when it reboots or loads its driver, or when the disk grows again.

## Test

`a_guest_that_comes_from_another_vmm_is_told_of_its_disks_size` in `crates/frontend/tests/frontend/vhost_relay.rs`. `lab/known-issues/migrated_guest_misses_resize.py` shows the bug on QEMU 7.2, and not on 10.0.

## Cost

From QEMU 9.0 every vhost-user guest gets one configuration interrupt after a migration, and Linux logs the disk's size.

## Attack

A guest that is saved to a file is the same case. If its disk grows before it is restored, it has the new size on 10.0 and the old one on 7.2.
The notice did no harm to a guest with line interrupts or with a legacy device, nor when the destination's daemon was dead or paused as the guest arrived.
