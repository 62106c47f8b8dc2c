# A guest that resets its device in a migration that has lost its relay has no mark

This is still open if QEMU does not reconnect before the switch-over.

## How it showed

By reading, and then with a made-up VMM. A guest read its disk in mid-migration, lost its relay, and reset the device. The destination let it run without the data that it had read.
A reboot is harmless, since the guest then relies on nothing in its memory. Unloading the driver, or unplugging the disk, is not.

## Cause

The mark is in the rings, and a reset replaces them. If QEMU reconnected, the new relay asked for all memory to be sent again, but tagged the new rings as idle. If that relay was killed too, they passed.

## Fix

A relay that joins a migration gives no tag to a device that is starting for the first time since a reset. So the case with two kills is held.

With no reconnection, no process of Tandem's sees the new rings, and what arrives is exactly what an honest migration of a freshly reset device brings. If the driver stays unloaded, no ring starts at the destination at all.
Only the source's QEMU knows that pages were lost, and [nothing makes it say so](killed-relay-fails-migration.md). The destination's daemon could ask the source's, but must then refuse every guest that flees a dead daemon. That was not built.

## Test

`a_device_that_was_reset_while_its_migration_had_no_relay_does_not_pass_as_idle` in `crates/frontend/tests/frontend/vhost_relay.rs`. `lab/known-issues/reset_device_loses_its_mark.py` shows what is left.

## Cost

A device that first starts in mid-migration, and then loses its relay, holds its guest even if it was idle.
