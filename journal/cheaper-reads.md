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
