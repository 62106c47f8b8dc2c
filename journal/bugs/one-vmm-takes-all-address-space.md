# One VMM with 18 disks kept large guests from starting

## How it showed

A VMM offered 4 TiB of memory, which it never touched, with each of its disks. Another tenant's guest of 512 GiB was then refused.

The review of eb67427 listed it from the project's own documents; who first found it was not recorded.

## Cause

The daemon and the relay map a guest's memory once for each disk, and a process has 128 TiB of addresses. Each disk was sure of 256 GiB, and 64 TiB more went to whoever asked first.

## Fix

The space is now in three bands, and one process gets at most three quarters of each.

| part of a disk's shared memory | space for all disks, TiB |
| --- | --- |
| up to 256 GiB | 62.5 |
| from there to 1 TiB | 32 |
| from there to 4 TiB | 32 |

So one VMM, with any number of disks, leaves room for a guest of the largest size. The first band had no limit before, so over 250 disks could have left the daemon no addresses for itself.

The process is the one that connected. When an earlier relay hands a connection over, the memory is counted against the VMM from then on. A hand-over by another user is refused, or a VMM could name its neighbour.

Mapping memory that several disks share only once would not have helped, because a hostile VMM can offer a new file each time. Hanging up on the largest holder would let a hostile VMM stop a guest that runs.

## Test

`one_vmm_with_any_number_of_disks_leaves_room_for_the_largest_guest` in `relay/address_space.rs`, and `a_vmm_that_takes_all_the_address_space_that_it_can_leaves_some_for_large_guests` in
`crates/frontend/tests/frontend/hostile_vmm.rs`.

## Cost

A guest of 4 TiB may have 8 vhost-user disks, where it could have 17. One of 2 TiB may have 24, and one of 1 TiB 32.

A tenant that can connect from several processes, or from outside the daemon's PID namespace, is held only by the bands. It needs 43 disks on one host to keep out a guest of between 256 GiB and 1 TiB, and 11 to keep out a
larger one. Both took 18 before. QEMU's `-sandbox on,spawn=deny`, which libvirt sets, keeps a VMM to one process.

## Attack

A VMM that kept hanging up [got past its limit](unmapped-memory-escapes-the-account.md), which is mended. A tenant with several processes is still open: `lab/known-issues/tenant_takes_address_space.py`.
A limit for each user would not tell tenants apart, since libvirt runs every QEMU as one user, and would give all of a host's guests together only three quarters.

Such a tenant could also cut off a guest that was running. A made-up VMM removed its region of 2 TiB, as QEMU does to split one, the tenant took the space, and the VMM was hung up on when it added the region again.
Now a connection keeps the most that it has had, so memory that is unplugged counts until the VMM reconnects. The test is `address_space_that_a_guest_lets_go_of_for_a_moment_cannot_be_taken_from_it` in `vhost_relay.rs`.
By reading, the tenant can still race a running guest for the space when the daemon restarts, and make its change of map [wait](unmapped-memory-escapes-the-account.md).
