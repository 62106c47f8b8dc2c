# A paused guest was never told that its disk had grown

## How it showed

A disk grew while its vhost-user guest was paused. The guest saw the old size when it resumed, after the command was repeated, and after a reboot.

Found by the review of eb67427.

## Cause

QEMU reads the size when it creates the device, and when the back end sends a notice. It drops the notice while the device is stopped. The relay counted the size as told once it had sent the notice.

## Fix

A size counts as told only when a reply to `GET_CONFIG` has carried it on this connection. Until then the relay sends one notice each time the rings start, and none while they are stopped.
That also covers a disk that grows while the relay is dead, because QEMU does not read the size when it reconnects.

## Test

`a_vmm_is_told_of_a_new_size_at_each_start_until_it_has_read_it` in `crates/frontend/tests/frontend/vhost_relay.rs`.

## Cost

A QEMU that reconnects gets one notice, even if the size is the same.

## Attack

A guest that was migrated before it was resumed [missed the notice](migrated-guest-misses-resize.md).
