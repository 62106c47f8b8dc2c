# Flash on a real disk

The goal: with flash on a real disk, p99 is at most 1.5 times the floor's on that disk. It had been 6 to 40 times.

The figures below are from real processes on two 8-core virtual machines, each with one virtio disk: ext4 with no journal, a
volatile cache and no FUA, Linux 7.3. Three hosts share that disk. Runs are 5 s of `peak` over NBD, in turn with the floor.
The machines' speed varies by the minute, so compare only within a table's row. No NVMe drive was measured.

## Three causes

**The benchmark.** The array's and etcd's files were on the flash's disk, and the floor has neither. `--flash-dir` now
moves the flash alone.

**Unwritten extents.** Formatting wrote the file for three seconds, which covered half of 1.5 GB. A write into the rest must
convert an extent, and since records are aligned only to 512 bytes, it does that under the file's exclusive lock. When a run
reached that part, the disk went from 90,000 requests a second to 28,000. Formatting now goes on for up to a
minute, and warns if that was not enough. Flash of terabytes should be a block device, which needs none of this.

**A thread for each sync.** On a drive that needs flushes, the kernel finishes each synchronous write in a worker that sleeps
through the flush. All of them start on the core that takes the disk's interrupts. Traced at 2,000 writes a second a host:

| µs | p50 | p90 | p99 |
| --- | ---: | ---: | ---: |
| the write, in the drive | 76 | 214 | 450 |
| waiting for a worker | 64 | 503 | 1,236 |
| in the worker | 169 | 428 | 934 |

Hardly any write was handed to io_uring's own workers.

## Sharing a sync

Write without a sync, and follow all the writes that have finished with one `fdatasync`. Four runs of each, at 3,000 a second:

| worst host, ms | median p50 | median p99 | highest p99 |
| --- | ---: | ---: | ---: |
| a sync in each write | 0.64 | 4.9 | 7.0 |
| shared, one at a time | 0.78 | 3.2 | 3.4 |
| shared, two at a time | 0.72 | 3.2 | 3.8 |
| **shared, one at a time, and a lone write syncs itself** | 0.69 | 2.8 | 3.5 |
| the floor, with a sync in each write | 0.46 | 3.1 | 3.8 |

The three are within the noise of each other. We took the one with the least to do when the drive is idle. It is used only
where the kernel says that the drive has a volatile cache and no FUA. Elsewhere a synchronous write is one command, and stays.
Block devices have since stopped using it ([block-device.md](block-device.md)).

A write completes only after a sync that began after it had finished. If a sync fails, so does every write that was waiting for one
or on its way to. To check this, a scratch build wrote through the page cache, with 16 writes in flight, and had its power cut twice.
All 42,027 acknowledged writes read back. With the syncs taken out, the last 1,000 were all lost.

## The result

Worst host's p99 in ms, for three runs each. The ratio is of Tandem's highest to the floor's highest, and in brackets
the worst of the three pairs.

| writes a second a host | before | now | floor | ratio |
| --- | --- | --- | --- | --- |
| 1,000 | 1.9, 2.5, 3.1 | 1.7, 1.3, 0.9 | 1.5, 1.6, 1.0 | 1.07 (1.09) |
| 2,000 | 1.7, 1.3, 1.5 | 1.4, 1.2, 1.1 | 1.4, 1.6, 1.3 | 0.86 (0.99) |
| 2,000, on the other machine | 3.3, 3.1, 5.1 | 2.2, 2.1, 2.3 | 2.4, 3.0, 2.2 | 0.76 (1.04) |
| 4,000, on the other machine | 5.5, 5.8, 6.7 | 2.8, 3.4, 3.3 | 2.9, 5.9, 3.7 | 0.57 (0.97) |
| 8,333 | 8,957, in one run | 9.7, 14.6, 7.8 | 5,362, 224, 3,614 | the floor cannot keep up |

"Before" has `--flash-dir` and neither fix. The floor still syncs each write, so on this disk it is no longer the least that
a program could do. Its median is lower: Tandem's p50 is 0.9 to 1.7 times the floor's.

Turning off the scrub moved p99 by less than the noise. Merging neighbouring records into one write was not tried.

## Everything on one disk

`tandem-lab local up` on a disk puts the test array beside the flash. The array left its writes in the page cache, and a flush
then sent them all at once, ahead of the guests' records. With `write_early`, which a local cluster sets in `[array]`, each write
starts for the disk as it lands. At 2,000 writes a second a host, with `tandem-lab bench --dir`:

| worst host's p99, ms | three runs |
| --- | --- |
| the array writes at a flush | 12.9, 20.9, 13.3 |
| **it writes early** | 2.5, 2.3, 2.6 |
| the floor | 4.5, 2.3, 25.2 |

The disk itself sometimes stalls, as in the floor's last run. In another series, without `write_early`, the floor and Tandem
each had a run of over 100 ms.

It is off elsewhere, because a power cut would then lose fewer unflushed writes, and could hide a missing flush.
