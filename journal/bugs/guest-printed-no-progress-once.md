# An emulated guest once printed no progress after its first boot

**It was seen once, and its cause is not known.**

## How it showed

`libvirt::a_migration_that_moves_no_guest_lets_none_start_at_its_destination` in `lab/e2e/tests/guests` failed with `QEMU=backports`, which is QEMU 10, at a load average of over 100. Its guest printed no progress in the 180 s after its first boot, before any migration.
The hook had attached the disk, and the daemon logged nothing after that. The guest's console was not kept.

Found by that test; who ran it was not recorded.

## Cause

Not known. An emulated guest on QEMU 10 has also been seen to hang with QEMU's own virtio-blk on a plain file, in a test that changed its memory map. That does not show that this was the same fault, so Tandem's part cannot be ruled out.

## Fix

None of its own. A later guest [lost its second CPU's timer](guest-lost-its-second-cpus-timer.md) and showed the same symptom, and guests now boot on one CPU.

## Test

That test was run 18 more times soon afterwards, and 148 other guests were booted on QEMU 10. At about af2a6663 it was run another 30 times, at load averages of 50 to 100. None of those failed.
No test is marked as expected to fail, since none shows the fault. If that test gives up waiting, its error has the guest's console.

## Cost

None.
