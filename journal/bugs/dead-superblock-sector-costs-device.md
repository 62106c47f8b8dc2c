# One dead sector under a superblock cost the whole device

## How it showed

One sector of a host's flash could be neither read nor written, and it held the spare superblock. After a power cut the host ran without its
flash, and a disk whose copies were both intact waited for it.

Found by the review of eb67427.

## Cause

A start mends a superblock that is damaged, and gave up on the device if that write failed.

## Fix

If the other copy is intact, the start logs a warning and goes on. It still gives up if neither can be written, or if the sector holds an intact
older superblock that a later start could believe.

## Test

`a_superblock_that_cannot_be_mended_is_an_error_only_if_the_other_is_gone_too` in `crates/runtime/src/flash/tests.rs`.

## Cost

None. Such a device has one superblock, and stops counting as a copy if it [loses that too](lost-superblock-still-counts.md).

## Attack

On a loop device, the sector under each superblock, each guard, a mark, a label, a summary and the ledger's newest frame was made unreadable, and then unwritable too. That flash had the only copy, and each time the disk opened with every block.
A sector there that took 8 s to fail [still cost the device](slow-bad-superblock-costs-device.md).
