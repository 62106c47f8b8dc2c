# Memory that was still to be unmapped used up the daemon's addresses

## How it showed

One process with 70 disks offered 4 TiB with each, hung up, and began again. Its limit was 32 TiB, but the daemon had 114 TiB mapped, and refused another tenant's guest of 2 TiB.

Found by a tester of [the fix for address space](one-vmm-takes-all-address-space.md#attack).

## Cause

The relay takes [a VMM's share](one-vmm-takes-all-address-space.md) back when the VMM lets go. The daemon unmaps later, [on a thread for each attachment](guest-exit-stalls-shard.md), and only each of those had a limit.

## Fix

The daemon counts all that it has mapped, in use or not. A connection that would have more than 256 GiB waits while that count would pass 100 TiB. Smaller guests never wait for it.

## Test

`memory_that_many_disks_have_yet_to_unmap_leaves_room_for_a_small_guest` in `crates/frontend/tests/frontend/guest_memory.rs`. In the original case the daemon now had at most 98 TiB, and the other guest was not refused.

## Cost

Under such an attack a large guest's start waits its turn, which took about 2 s. On a host whose guests really share over 100 TiB, it waits until one of them ends, and its data thread does not sleep meanwhile.

## Attack

By reading, the wait also meets a large guest that is running, when its memory map changes. The README's row on a tenant with several processes now says so.
The relay's own account [could cut such a guest off](one-vmm-takes-all-address-space.md#attack), which is mended.
