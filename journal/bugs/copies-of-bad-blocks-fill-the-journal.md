# Copies of unwritable blocks filled the array journal for good

## How it showed

A trial build with other timing failed `bad_sectors_starve_no_frame_of_the_journal`. The disk had no mirror, 16 unwritable blocks and a drain under way, and an overwrite was never answered. No data was lost.

## Cause

Destage logs an unwritable block again, so that the watermark can pass its old record. Without a mirror, that copy goes into the array journal. A pass that left any block due, as when a guest's failing write held its lock,
freed nothing, although it had copied the other blocks. A few such passes filled the journal with dead copies. No later pass had room for a copy, so none was complete, and the journal was never freed.

## Fix

A pass notes the oldest record of the data that it leaves due. If all its other work is durable, the log counts as swept up to that record (`Rule::SweepUpToPinned`).

The table gives the seeds, of 12, in which a write was never answered. The journal had 1 MiB, a 64th of the real one.

| unwritable blocks | before | with the fix | also keeping the last room for copies of the oldest frames |
| ---: | ---: | ---: | ---: |
| 20 | 6 | 0 | not run |
| 24 | 9 | 0 | 2 |
| 28 | not run | 3 | 11 |
| 32 | 12 | 10 | 11 |

The last column's rule was dropped, since it did worse. A first guess, that the owner could not reach etcd, was wrong.

## Test

`lab/sim/tests/rules/unwritable_blocks.rs`.

## What is left

Writes can still wait for a mirror once one copy of every unwritable block takes more than about an eighth of the journal. In the real journal that is about 1,600 blocks, and destage gives up at 256. No run has used the real size.

The story's 24 blocks are at that limit: it fails with seeds 104, 252, 407 and 422 of the first 431. In seed 104, passes go on completing and the watermark rises, but each pass adds 148 kB of copies, where an eighth is 131 kB.
The watermark stays about a pass behind. By arithmetic the journal so reaches the quarter at which guests have no room, and the write, which keeps failing at the array, is never logged. Its tries were not traced one by one.
