# A request before DRIVER_OK froze QEMU

This is still open for a QEMU that was started with `-incoming`, if the first driver that ever starts the device there does so with a request in its ring.

## How it showed

A driver put its first request in the ring, set DRIVER_OK, and then kicked, as virtio 1.0 allows. QEMU froze, its monitor too. Linux, SeaBIOS and OVMF do not do this.
The driver was a script, through QEMU's qtest socket.

## Cause

The relay takes a request on a ring that no relay has signed for the sign of [a migration that has lost pages](reset-device-loses-its-mark.md), and holds the guest.

## Fix

The daemon tells the relay if the VMM is a QEMU without `-incoming`. No migration can have brought that guest, so the sign is ignored.

Holding only where the disk's entry shows a migration was weighed, and not built. It would miss a restore from a file, and would hold every later boot on a disk that has once migrated.

## What is left, and why

An incoming QEMU sends the same messages, with the same ring, for a guest that arrives with such a request and for one that arrives with its device stopped and then makes it.
The first must be held, since its memory may be incomplete.

## Test

`a_request_that_is_offered_before_the_device_starts_is_served`, in `lab/e2e/tests/guests/early_request.rs`. What is left is what
`a_guest_that_arrives_with_a_request_on_rings_that_no_relay_has_seen_is_held` asserts.

## Cost

None.
