# Changes of the memory map under I/O hung a guest's disk

## How it showed

A guest split and merged its RAM 300 times while it wrote and verified its disk, and its daemon was killed and started once meanwhile. The disk hung.

## Cause

That of [memory-map-change-hangs-disk](memory-map-change-hangs-disk.md). With I/O, requests are also taken and answered between QEMU's messages.

## Fix

The same.

## Test

The same.

With the fix the original case passed on QEMU 7.2, and in most runs on 10.0. Of about thirty runs of it and of variants on 10.0, on a machine with several times more work than cores, four stalled. One was caught in the act.
Every request in both rings was complete, and the disk's interrupt was pending at a virtual CPU whose APIC still had an earlier timer interrupt in service. So the guest's write of the end of that interrupt
had been lost, which no back end has a part in. The guests are emulated, and a race between the emulator and the change of the map is the likely cause. The other three were not examined, but in one of them
the shell stopped while QEMU was waiting for no reply. A few runs with QEMU's own virtio-blk did not show such a stall.

## Cost

The same.
