# A start that reads only what may be needed

## The problem

A start read both ends of every segment. An empty 30 TB took 14 million reads and 42 to 54 s, while its host's guests waited. The goal is 5 s after a kill, with 13% of the flash dirty.
[several-drives.md](several-drives.md) weighs four ways to get there, and chooses a bit for each segment. This entry records what was built.

## The design

Each drive of 32 GiB or more has a map with a bit for each segment, set if a start may skip it. Only one rule is needed for safety, `UnskipBeforeUse`: a segment takes no record until its bit is durably clear.

- **Every segment passes through the pool before it is used.** The pool keeps between 512 and 2,048 ready, and refills that with one write of each page concerned. So no write waits for the map.
  Writing the bit beside the segment's label would have needed no reserve. But shards share pages, so that write would have to queue, with a guest waiting behind it.
- **Bits are set in batches,** once 1,024 segments have stopped being needed. That takes no timer, and leaves at most a few thousand segments of each drive to be read in vain.
- **A page that cannot be read skips nothing, but is assumed to skip everything** until it has been written again. Otherwise one passing error would let a run use segments that the next start skips.
- **A mirror's freed segments are not skipped,** since they are reused at once. Only what exceeds the reserve goes back to the pool.
- **The map lies in the unused space before the last superblock,** and no field says that it is there. A drive that 0.3.0 formatted has up to 4 MiB unused, and needs 120 KiB of it at 3.84 TB, so nearly all gain a map at the commit.

The design had the skipped segments read in the background, for the saved cache. That would have added a state in which a segment is neither free nor known. A clean shutdown clears the bits of the cache instead.
The cost is that a clean restart with a full cache is as slow as a start without a map. Making that quick is left to do.

If a page of the map takes no writes, its 15 GiB of segments cannot be used, and each attempt makes the drive suspect for a moment. They are tried last. Drives remap such sectors, so nothing more was built for it.

## Measurements

`crates/protocol/examples/large_start.rs` runs the real protocol on three threads, over eight made-up drives of 3.75 TB with 500 disks' segments scattered over them. The drives answer at once, and their contents are
made up on the same threads. So it leaves out the kernel's work for each read, and includes work that a daemon does not do. The machine was shared, at a load of 60 to 120 on 32 cores, so the counts are exact and the times are rough.

| build | reads | seconds, in three rounds that alternated the builds |
| --- | --- | --- |
| no map | 14.3 million | 27.9; 17.1; 9.3 |
| the map | 1.9 million | 15.3, 11.7, 11.2; 8.3, 4.8, 4.3; 2.6, 4.9, 4.7 |
| sorted loading, and no map | 14.3 million | 17.6; 15.4; 5.7 |
| both | 1.9 million | 9.7, 4.8, 3.8; 5.8, 3.2, 3.4; 2.8, 2.9, 3.6 |

The median with both is 3.6 s, and two of nine runs missed the goal. A daemon must also open its drives, join etcd and take its disks over, so the goal has not been shown for a whole restart.

The profile is flat: no function has a tenth of the time. The maps of runs took about a fifth together, because segments were loaded in the order of their places on the drive. Sorting them by disk and position first was the only other change.

By arithmetic, each drive must serve 235,000 reads and 1 GB, with 96 reads in flight. That is about half a second, so the processors are the limit.
Reading only a segment's summary would halve the reads. It was not tried, because the first record is what shows that a summary is not left over from the segment's last use.

On real processes, with a sparse loop device of 300 GiB and 77,000 segments, a start after a kill made 4,500 reads. Most of them were of the ledger and of the sampled stretches.
That drive had been formatted by this release, used by 0.3.0, and then upgraded ag