# A guest that was held at its destination lost its idle disk at the source

## How it showed

A guest with two vhost-user disks used only the second during its migration, and its source's daemon and relay were killed. The destination held the guest, as it should. But the first disk had moved there.
When the source was resumed, that disk gave it errors. So the guest could run on neither host.

With a VMM that enables each ring before it names the next, a guest whose first ring was idle was not held at all, and ran on incomplete memory. QEMU names all rings first.

Found by a tester of [the fix for a false mark](paused-guest-is-held-by-false-mark.md#attack).

## Cause

Both came with [the idle tag](paused-guest-is-held-by-false-mark.md). Before it, the first ring of the first disk always held the guest, so nothing after that ring mattered. Now an idle ring passes.
Its start moved the disk before QEMU had started the next device, and its `SET_VRING_ENABLE` ended the inspection of marks.

## Fix

A ring that passes by its tag proves nothing of any other. The relay gives it a second tag, and the start of such a ring does not move the disk. The guest's first request does, as over NBD.
The tag is in the ring, so it survives a restart of the destination's daemon. An ordinary arrival takes it off. While a ring has it, the relay goes on inspecting each ring that is named for the first time.

## Test

`an_idle_disk_of_a_marked_guest_moves_only_when_the_guest_uses_it` and `a_ring_that_was_used_holds_its_guest_although_an_idle_one_has_started`, in `crates/frontend/tests/frontend/vhost_relay.rs`.
The case with two disks failed on QEMU 7.2 without the fix, and passes on 7.2 and 10.0 with it.

## Cost

After a migration that lost its relay, an idle disk stays at the source until its first request, or until `tandem disk migrate --finish`. libvirt's hook runs that when the source's QEMU ends.
