# A migration crashed a guest that still read its disk through the BIOS

## How it showed

A guest with `queue-size=256` was migrated while a boot sector read its disk through SeaBIOS. The guest reset itself, on QEMU 7.2 and 10.0. No daemon or relay had failed.

Found by a tester of [the fix for a resumed guest's mark](resumed-guest-loses-its-mark.md#attack).

## Cause

For a driver without event indexes, the relay put the migration's mark in the two bytes that end the used ring. The virtio specification gives those to the device.
SeaBIOS leaves no room for them, so after its largest ring they hold that ring's size. The relay overwrote the size with the mark, and then with zero.

## Fix

The mark goes there only if those bytes hold zero or the mark. Otherwise it goes in the used ring's flags, as it does with event indexes. A driver reads only their lowest bit.
The daemon changes that bit alone, and the relay only the others.

## Test

`a_migration_spares_what_a_driver_keeps_just_after_its_used_ring` in `crates/frontend/tests/frontend/vhost_relay.rs`. The real guest now reads on through two migrations, with rings of 128 and of 256, on both QEMUs.

## Cost

For a driver without event indexes, turning kicks on or off takes two atomic operations in place of a store. That was not measured.
A driver that keeps a zero of its own in those bytes would still see the mark. None is known.

## Attack

A boot sector read its disk through SeaBIOS on both QEMUs, with rings of 128 and of 256, and of 256 on a legacy device. Each had six migrations: one lost its source's daemon, one was cancelled, one lost its relay, one lost its
relay and was cancelled, and two had no fault. The guest was held only by the one that lost its relay and completed, and then went on at its source. No read failed.
