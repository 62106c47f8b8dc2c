# A guest that was resumed in mid-migration could arrive without its mark

## How it showed

With a made-up VMM. A guest was paused in its migration, and its rings were sent without the relay's mark. It was resumed, read its disk, and lost its relay before the dirty log was collected again. The destination let it run without the data that it had read.

Found by a tester of [the fix for a false mark](paused-guest-is-held-by-false-mark.md#attack).

## Cause

The mark that is set when a ring starts in mid-migration was recorded only in the dirty log, and so was lost with it.

By its source, QEMU itself is not exposed. Whenever it stops a ring, and so also when it loses its back end, it counts the used ring as dirty, and the mark is sent. The vhost-user specification does not ask that of a VMM.

## Fix

A VMM that loses its back end takes each ring's base from the source's used index, and migrates that. So the destination also holds a guest if a ring's base differs from its used index, which shows that the ring's page is stale.
A ring whose used index equals its available index is exempt, because the guest writes the latter, and the VMM tracks that.

A device that had been stopped for its guest's mistake reported a base past the bad request, and would have been held too. Now a ring always stops at its used index, which is where it starts again in any case.

## Test

`a_guest_that_was_resumed_in_its_migration_is_held_if_its_mark_was_lost_with_the_log`, in `crates/frontend/tests/frontend/vhost_relay.rs`, fails without the first part.
`a_guest_whose_device_was_stopped_for_its_mistake_can_migrate` fails with the first part alone.
A real guest with rings of 1,024 entries, which was paused three times in its migration while it read, still arrived on QEMU 7.2 and 10.0.

## Cost

None for a migration that keeps its relay. The indexes have 16 bits, so under a VMM that does not send the used ring again, an exact multiple of 65,536 requests on every ring that was used would still pass.

## Attack

A Linux guest with two disks of two queues was migrated 15 times in a row, to see whether the check holds an honest guest. It moved before it had started, while it booted, with its driver unloaded, while it reloaded the driver or rebooted,
twice while paused, away from a dead daemon after a reload and after a reboot, and away from a dead relay with requests waiting. It was never held, on QEMU 7.2 and 10.0, nor with a legacy device or without event indexes.
A guest that read through its BIOS [was crashed by the mark itself](mark-crashes-guest-in-its-bios.md).
