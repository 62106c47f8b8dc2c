# Flash that was erased in its middle passed for intact

## How it showed

A write was acknowledged, the power failed, and its owner's flash was lost. Half of the mirror's segments were zeroed, but not its superblocks, guards or ledger. The disk opened with the data from before that write,
and did not say `lost`.

Who found it was not recorded.

## Cause

A segment that had been zeroed looked like one that was never used. [The guards](erasure-cut-short-passes-for-intact.md) show only an erasure that starts at one end of the flash.

## The first fix

Formatting marks both ends of the segments in up to 1,024 *stretches* of four, evenly spread (`crates/runtime/src/flash/marks.rs`). A record's header, a label and a summary all have a magic too, and the test of a doubted
segment now writes marks where it wrote zeros. So a stretch with no magic at any of its eight ends has been overwritten by somebody else. Such flash is treated as if it had been erased from one end: it gets a new id at its
next start and keeps its records, and a running daemon stops counting it within half a minute.

One segment that has lost both ends would be a finer sign. But the heaviest rot in the audit harms up to a sixth of all sectors, and would then cost a device whose other records are sound.

That left every erasure under nine segments unnoticed, and on large flash every one under a thousandth of it, which is about 3 GB of 3 TB.

## The second fix

Formatting now marks both ends of every segment. A start reads both ends of every segment anyway, so the check costs it nothing. The first fix had missed that, because it looked for marks in the daemon's opening
of the flash, and not in the holder's recovery. A segment with zeros at both ends is treated as unreadable (`Rule::ErasedIsNotEmpty`, in `crates/protocol/src/holder/marks.rs`).
So is one that is noise from end to end.

Unreadable is the right strength. The flash keeps its id and all its other records, and a takeover doubts it only if another copy is lost too. So heavy rot does not cost a device, which was the objection to this sign before.
The segment goes straight into quarantine. It stays as it is while a takeover may depend on it, and then its test writes the marks again. If it had waited in the pool for its turn, every start until then would have doubted it.

| question | options | chosen |
| --- | --- | --- |
| Who marks the flash of 0.3.0? | The opening of the flash could, but guests would wait for 1.5 million writes on 3 TB. | The holder, in the background, since only it knows which segments are free. Writers may still take an unmarked segment, so no room is held back. |
| When are zeros believed? | As soon as the marking has passed every segment. But a segment that a writer has just taken is still zeros if the power fails then. | Once every segment has been marked, or has been read back with a magic at one end. A byte in the superblock then says so, which 0.3.0 ignores. |
| Is one zeroed end enough? | It would also catch an erasure that runs out of one segment and into the next. But a power cut can tear the one write that is under way there, and a cut that also kills a device must need no operator. | Both ends. |
| Is rot at both ends enough? | The first version said so. But the audit's heaviest rot takes both ends of one segment in 36, idle ones too, and it then restarts that host as it destroys the other copy. | No. With noise at its ends, a segment is doubted only if it has no header and no zeros anywhere. |
| Can the stretches go? | No. They let a running daemon stop counting erased flash, and they are all that the flash of 0.3.0 has at its first start. They also show [somebody else's data](flash-overwrites-another-users-drive.md) before anything is written. And 0.3.0 checks them. | They stay, as a sample. |

The first version of that had a hang, which one seed in 2,000 found. A device failed during a start and came back erased, so all its segments were kept back. They were released only while the device worked, and it
needed one of them for the write that ends its probation. That write now releases them too.

Formatting writes its marks before the superblock, and flash with nothing but marks counts as blank. So a formatting that was cut short is simply done again.

## What is left, and why

An erasure is sure to be noticed if it is two segments long, which is 8 MiB at most, on flash of any size. A shorter one is noticed if it zeroes both ends of a segment.

No marks can end it altogether. Zeroing just the newest record, in a segment that is used for the first time, leaves the flash byte for byte as it was before the write. The owner's flash is gone, and etcd has not heard of the write.
So a takeover sees exactly what it would see if the write had never been made, and must then open the disk, since only one copy is lost. Only a second write elsewhere before each acknowledgement could tell the two apart,
and an erasure can undo that too unless it is in etcd or on the array. That is the delay which Tandem exists to avoid. `docs/promises.md` has this limit, and `lab/known-issues/small_erasure_hides_last_write.py` shows it.

The same argument holds for rot in the newest record, which looks like a write that the power cut has torn, and for a device that has gone back to an older copy of itself. Doubting every restarted member when another copy is lost would
catch all three. That was tried: a power cut that killed one device then stopped the disk in 60 runs of 60, although nothing was lost.

## Test

The second fix has `lab/sim/tests/rules/erased_segments.rs`, `one_erased_segment_does_not_pass_for_an_unused_one` in `lab/e2e/tests/erased_flash.rs`, and a test on the frozen flash of 0.3.0 in `lab/e2e/tests/fixtures/storage.rs`.
A quarter of the simulator's seeds begin on unmarked flash, and some erase segments. The first fix has `flash_that_was_erased_in_its_middle_does_not_pass_for_intact` and `flash_that_was_erased_in_its_middle_stops_counting` in `lab/e2e/tests/erased_flash.rs`, and two tests in `crates/runtime/src/flash/watch/tests.rs`.
The test that formatting leaves nothing in the segments now allows the marks, and that of a read past the end of a file writes the zeros that it expects.

## Cost

Formatting writes 8 KiB for each segment, which is 6 GB on 3 TB. A loop device of 200 GiB in memory took 14.5 s, in a debug build on an overloaded machine. The flash of 0.3.0 gets two sector writes for each unused segment, once. A segment that was erased while it held nothing can make a disk say `lost`, if its host
next restarts just as another copy is lost. Two seeds in 6,000 did that, and the simulator now counts such a host as harmed until the segment has its marks back. A running host could patrol its idle segments,
but at five reads a second a lap of 3 TB would take 42 hours, so that was not built.

The first fix cost this. The superblock gains a flag, and flash without it is not checked. Formatting writes up to 8,192 more sectors, a start reads up to 1,024 more, and a running daemon reads 40 more a second.

Flash whose clean segments were zeroed used to go on counting. Now its host must be restarted. If it is restarted before it has noticed, and another copy is lost too, a disk says `lost` even if all its records are there.

## Attack on the first fix

Sound flash kept its id, and its only copy of a write, through a kill of both hosts: on a device of 3 TiB, on one with sectors of 4 KiB, after either had grown, in a file with holes, in a sparse copy, in a file that had grown,
with 130 rotten first sectors, and on flash from before the marks. The device of 3 TiB was a sparse loop device. Its first start took 4.3 s, and later ones 3.5 s. Flash whose formatting had lost some or all of its marks was taken as new, and then kept its id.

All 72 scenarios of `tandem-lab chaos` passed with `--flash device` and with `--flash file`, and so did one round of each of eight of the audit's scenarios that harm flash or cut its power.

One bug was found: [a read that failed during formatting](failed-read-leaves-a-stretch-unmarked.md).

## Attack on the second fix

The simulator's new accounting was read by somebody else. It only prolongs a harm that was injected, and only while that host has a segment with zeros at both ends. So zeros that Tandem left there itself would still show, on a host that
nothing has harmed. It cannot be narrowed to erasures, because rot zeroes sectors too. It would hide a start that never gives the marks back, which `an_erased_segment_stops_nothing_by_itself_and_gets_its_marks_back` covers.
The trials on real flash are in [the entry on foreign data](flash-overwrites-another-users-drive.md#attack).
