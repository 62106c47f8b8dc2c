# Flash on a block device

On a loop device in memory, `mixed` had a p99 of tens of milliseconds, against 0.6 for a floor on the same device. We expected the cause to be small writes queueing behind large ones.
But `perf` showed two costs on the shard itself.

- **Each completion interrupted the shard.** io_uring signals the thread that submitted, although this one polls. Taking those interrupts was 15% of the shards' samples, and the device's worker paid for sending them.
- **Each shared sync ran on the shard's core.** An `fdatasync` always goes to one of io_uring's workers, and those inherit the pinned thread's one core.

So completions now wait for the shard's next system call, and workers keep the cores of the daemon's other threads. A write to a block device syncs itself, because the block layer shares flushes
with no thread. Files still share syncs, now also where the drive is unknown, as under NFS and FUSE.

## The options

These are small writes under `mixed` in µs, in three runs in turn, on a virtual machine where `floor-uring` took 558 to 648 at p99. The last three rows are each added to the second.

| | p50 | p99 |
| --- | --- | --- |
| before | 2,096, 1,950, 1,965 | 57,439, 17,392, 510,560 |
| completions deferred until asked for (`DEFER_TASKRUN`) | 402, 361, 498 | 8,574, 4,089, 8,148 |
| **completions at any system call (`COOP_TASKRUN`)** | 426, 511, 490 | 5,201, 6,160, 8,595 |
| deferred, with shared syncs in workers on another core | 682, 809, 763 | 5,270, 6,424, 5,544 |
| 64 KiB at the device for each of a shard's large reads and its background | 402, 463, 424 | 4,370, 6,584, 10,702 |
| that, and 64 KiB of a disk's large writes | 378, 460, 477 | 6,177, 6,012, 4,784 |
| a hedge only after 5 ms | 397, 401, 511 | 7,414, 6,214, 8,574 |

The two kinds of completion are within the noise. We took the one that needs an older kernel, and that cannot leave a completion waiting while the thread sleeps. Registered buffers were not tried:
pinning pages was 3% of the samples. Padding is not the cause either. The device was given about 380 MB of writes a second, for 360 of guests' own and mirrored data.

## How much is the device's

A scratch program gave one loop device the least that `mixed` asks of the busiest host: one operation for each request and each mirrored write, with the same sizes and surges, from three polling threads.

| two runs | small writes' p50 | p99 |
| --- | --- | --- |
| every request as it comes | 84, 78 | 2,814, 2,982 |
| one large operation at a time, of up to 128 KiB | 73, 70 | 285, 229 |
| no large requests | 63, 57 | 197, 183 |

So unscheduled, the one worker alone is five times the floor, before a write has waited for two such devices. But scheduled, it would meet the goal, and yet narrower windows gained Tandem nothing.
We have not found why. Tandem gives the device about 36,000 reads a second for guests' 12,500, since a header and its block are often apart. Its windows are for a shard, and not the host. And a disk's small writes commit
behind its numbered large ones, which the scratch program ignores. The design to try next is one window for the host's bulk, which a large write must enter before it is numbered.
