# Keeping reads and background work out of small writes' way

One shard decides for all of a host's disks, so each microsecond that it spends on a read or on destage can delay a small write.

## Pacing bulk at the drive

A shard could queue 1 MiB of large reads ahead of a small write, and 256 KiB of background work. For a millisecond after each small write, each of those two
queues now has 32 KiB at the drive, or one operation.

- A prototype had only a window of 32 KiB, for large reads. On a quiet EPYC it took the p99 of `mixed` from 1,227, 328 and 339 µs to 440, 313 and 353. So it trims bad runs only.
- A window alone would hold a real drive, which takes 80 µs for any read, to one operation in that time. And one read of a bad sector would stop all destage for as long as small writes went on.
  So the next operation may also start once the last would have finished at 1 GB/s.
- The two queues do not share a window, because large reads start earlier in a turn and would starve destage.
- An operation is not split to fit. A merged read has up to 72 KiB, and halving that would double the shard's operations for large reads.

This version's effect on latency has not been measured, nor has any on a real drive.

## Large hits without the general read

A hit of up to 128 KiB went through the general read: a large future, a range lock, several lists and four polls. It now starts as a small hit does, and a short task
waits for another thread to verify it. The prototype saved 2 to 4% of a saturated shard's time under `mixed`. It took up to 32 pieces. But a direct read is looked up as it arrives, ahead of the small
writes behind it, so the limit is now eight.

## Long steps

Temporary timers went round every poll of a task and every `Host::handle`. The load was `mixed` at 4,000 writes a second, on one shard with mapped flash and no polling, while destage kept the
array 82% busy. The machine was an overloaded Xeon, where code runs cold. Each build ran once, one after the other, so only large differences mean anything. Times are µs, and "after" is a trial build with the changes in the last column.

**Of those, only the direct reads are in the code.** The others shift the simulator's timing, and three of its tests then failed: `bad_sectors_starve_no_frame_of_the_journal`, `cold_reads_do_not_go_one_at_a_time…`
(2.04 s against a limit of 2, in one seed of 100) and `still_open_without_a_mirror_overwrites_wait…`. The first was [a bug that the old timing hid](bugs/copies-of-bad-blocks-fill-the-journal.md). The other two have not been explained.

| step | a second | p50, p90 before | p50, p90 after | what changed |
| --- | ---: | ---: | ---: | --- |
| a small write, for scale | 3,400 | 7.2, 15.8 | 6.3, 15.3 | nothing |
| `keep_entry` | 250 | 29.9, 48.9 | 6.9, 47.1 | It looks for unfit members once, and as background work. Half of the polls after only stand back, so compare the totals: 7.7 ms a second, then 3.7. |
| the census | 270, then 660 | 17.1, 25.7 | 6.5, 10.6 | A step counts 32 pieces, and no longer a whole stripe. |
| the scrub | 430, then 540 | 12.1, 22.9 | 4.2, 6.4 | Another thread verifies. |
| starting a small read | 3,400 | 5.1, 10.4 | 4.3, 9.2 | The index opens its tree of extents only at a gap between blocks. That is no more than the small write's change. |
| starting a large read | 600 | 7.3, 10.0 | 7.5, 13.9 | Direct reads are looked up here. |
| a read's task | 2,430, then 1,590 | 9.7, 31.3 | 8.2, 34.4 | Direct reads need only the next row. |
| finishing a large direct read | 720 | | 2.9, 7.2 | |
| a sweep | 2,600 | 9.8, 17.0 | 9.8, 17.8 | |
| one write of destage | 5,600 | 6.9, 15.6 | 7.0, 15.2 | |
| a fill | 250 | 13.3, 22.6 | 13.9, 23.8 | nothing |

`keep_entry` mattered most. It has a guest's urgency, so it runs in the middle of surges, and every heartbeat wakes it. In the trial it *stood back*, taking its next step as background work, unless writes might be waiting for
the entry. Its look was still one long step. The three rows of large reads fell from 41 to 33 ms a second in all.

The p99 of large reads was 67 ms before and 301 ms after, in those two runs. Some of them wait for the array, and the machine stalled for milliseconds, so the cause is unknown. Pacing has not been ruled out.

## A wrong guess

`unless`, `either` and `Clock::within` are `async fn`s, which hold each future twice, and `memmove` led the profile. In the trial they held it once, and settling took shorter steps. Neither made destage's steps measurably shorter.
Their profile is flat, and no function of the protocol or the index has 1% of the daemon's samples.

## What is left

- Destage's steps take 80 ms a second, and over a third of them take over 10 µs. They need less code run for each write, such as one check of the sweep's conditions for several.
- A fill is copied and summed on the shard. It could be a draft that another thread sums.
- A read of more than 128 KiB or eight pieces still takes the general path, with steps of up to 35 µs at p90.
- A small hit is verified and then copied to the guest in two passes. Joining them was not tried.
