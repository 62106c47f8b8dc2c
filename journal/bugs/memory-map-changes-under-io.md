# Changes of the memory map under I/O hung a guest's disk

## How it showed

A guest split and merged its RAM 300 times while it wrote and verified its disk, and its daemon was killed and started once meanwhile. The disk hung.

Found by the review of eb67427.

## Cause

That of [memory-map-change-hangs-disk](memory-map-change-hangs-disk.md). With I/O, requests are also taken and answered between QEMU's messages.

## Fix

The same.

## Test

The same.

With the fix the original case passed on QEMU 7.2, and in three runs of four on 10.0. Of about thirty runs of it and of variants on 10.0, on a machine with several times more work than cores, five stalled.
The guests are emulated, and what was seen points to a race between the emulator and the change of the map:

- In one, QEMU aborted in `iotlb_to_section`, where the emulator looks a device up by a stale index into the map.
- In another, every request in both rings was complete, and interrupts were pending at a virtual CPU whose APIC still had a timer interrupt in service. So the guest's write of the end of that interrupt had been lost.
- Of four runs with QEMU's own virtio-blk on a plain file, and no disk of Tandem's, one hung its disk too.

The other three stalls were not examined. It has not been run under KVM.

## Cost

The same.

## Attack

A made-up VMM, with no emulator, changed its map 4,600 times under 226,000 requests, with event indexes and no polling. It also stopped and started its ring, and its daemon was killed twelve times.
Every request completed once, with the right data, and no kick or interrupt was lost. The original case passed eleven runs of twelve on QEMU 10.0, on an overloaded machine. In the other, QEMU aborted in `iotlb_to_section` again.
