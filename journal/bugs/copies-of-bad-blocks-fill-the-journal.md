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

## Two more causes

The story's 24 blocks still failed with seeds 104, 252, 407 and 422 of the first 431, which a review of the tests pointed out. That had been put down to the journal's size. Traces showed two bugs.

- **The copies took the overwrites' room.** A filling journal gives out room as the watermark rises, by moving a limit for its tail. The copies moved the tail faster, so in seed 104 an overwrite waited for ever, although the journal often had room.
  Each copy now moves the limit too (`Rule::CopiesAreNotPaced`).
- **Passes that failed copied the same blocks again.** With the first fix alone, seed 85 filled the journal with such copies. The oldest block then had no room for its own, and held the watermark for good.
  A filling journal now takes one copy of each block, and no more until the watermark has passed the originals (`Rule::CopyOncePerRound`).

The table gives the seeds in which a write was never answered.

| unwritable blocks | neither | only the first | only the second | both |
| ---: | ---: | ---: | ---: | ---: |
| 24 | 4 of 431 | 1 of 100 | 0 of 450 | 0 of 250 |
| 32 | 10 of 12 | 23 of 40 | 1 of 100 | 0 of 100 |
| 35 | | | 30 of 30 | 0 of 30 |
| 37 | | | 30 of 30 | 5 of 30 |
| 40 | | | 20 of 20 | 15 of 20 |

## What is left

Writes can still wait for a mirror once one copy of every unwritable block takes more than about a sixth of the journal. In the real journal that is over 2,000 blocks, and destage gives up at 256. No run has used the real size.
