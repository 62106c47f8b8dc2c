# A guest that had booted elsewhere was restored from its old memory, on a shared disk

No release had this bug.

## How it showed

A guest whose only disk was `--shared` had a managed save on h1. `virsh start` on h2 took the disk, and the guest booted, wrote and stopped. `virsh start` on h1 then took the disk back, and restored the old memory.
It was found by an attack on the change that lets a guest start anywhere. Before that change, the boot on h2 was refused.

## Cause

Taking an unused disk is no force, so that saved memory can follow it. That relied on the next boot replacing the disk's ticket, and a shared disk has none.

## Fix

Taking a shared disk counts as a force, which is what a disk without a ticket is checked by. Never taking a shared disk would also have worked, but its guests could then not be restarted after their host's death.

## Test

`saved_memory_is_refused_once_its_guest_has_booted_elsewhere_with_a_shared_disk`, in `lab/e2e/tests/libvirt_hook.rs`.

## Cost

If several saved guests share a disk, and one is restored on another host, the others are refused until the operator vouches for them.
