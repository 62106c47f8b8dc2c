# Flash that was erased in its middle passed for intact

## How it showed

A write was acknowledged, the power failed, and its owner's flash was lost. Half of the mirror's segments were zeroed, but not its superblocks, guards or ledger. The disk opened with the data from before that write,
and did not say `lost`.

Who found it was not recorded.

## Cause

A segment that had been zeroed looked like one that was never used. [The guards](erasure-cut-short-passes-for-intact.md) show only an erasure that starts at one end of the flash.

## Fix

Formatting marks both ends of the segments in up to 1,024 *stretches* of four, evenly spread (`crates/runtime/src/flash/marks.rs`). A record's header, a label and a summary all have a magic too, and the test of a doubted
segment now writes marks where it wrote zeros. So a stretch with no magic at any of its eight ends has been overwritten by somebody else. Such flash is treated as if it had been erased from one end: it gets a new id at its
next start and keeps its records, and a running daemon stops counting it within half a minute.

One segment that has lost both ends would be a finer sign. But the heaviest rot in the audit harms up to a sixth of all sectors, and would then cost a device whose other records are sound.

## What is left, and why

An erasure is sure to be noticed if it is nine segments long, which is 36 MiB at most. On flash of over 16 GiB it must be five segments longer than a thousandth of the flash, which is about 3 GB of 3 TB.
Marking every segment would bring that down to 36 MiB for all,
and would make each start, during which guests wait, read as much again.

No marks can end it altogether. Zeroing just the newest record, in a segment that is used for the first time, leaves the flash byte for byte as it was before the write. The owner's flash is gone, and etcd has not heard of the write.
So a takeover sees exactly what it would see if the write had never been made, and must then open the disk, since only one copy is lost. Only a second write elsewhere before each acknowledgement could tell the two apart,
and an erasure can undo that too unless it is in etcd or on the array. That is the delay which Tandem exists to avoid. `docs/promises.md` has this limit, and `lab/known-issues/small_erasure_hides_last_write.py` shows it.

## Test

`flash_that_was_erased_in_its_middle_does_not_pass_for_intact` and `flash_that_was_erased_in_its_middle_stops_counting` in `lab/e2e/tests/erased_flash.rs`, and two tests in `crates/runtime/src/flash/watch.rs`.
The test that formatting leaves nothing in the segments now allows the marks, and that of a read past the end of a file writes the zeros that it expects.

## Cost

The superblock gains a flag, and flash without it is not checked. Formatting writes up to 8,192 more sectors, a start reads up to 1,024 more, and a running daemon reads 40 more a second.

Flash whose clean segments were zeroed used to go on counting. Now its host must be restarted. If it is restarted before it has noticed, and another copy is lost too, a disk says `lost` even if all its records are there.

## Attack

Sound flash kept its id, and its only copy of a write, through a kill of both hosts: on a device of 3 TiB, on one with sectors of 4 KiB, after either had grown, in a file with holes, in a sparse copy, in a file that had grown,
with 130 rotten first sectors, and on flash from before the marks. The device of 3 TiB was a sparse loop device. Its first start took 4.3 s, and later ones 3.5 s. Flash whose formatting had lost some or all of its marks was taken as new, and then kept its id.

All 72 scenarios of `tandem-lab chaos` passed with `--flash device` and with `--flash file`, and so did one round of each of eight of the audit's scenarios that harm flash or cut its power.

One bug was found: [a read that failed during formatting](failed-read-leaves-a-stretch-unmarked.md).
