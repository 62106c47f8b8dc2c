# Where a small write waits under mixed traffic

## The problem

Among reads and large writes, small writes had a p99 of 2 to 5 ms against a goal of 200 µs. The default was also 2.4 to 3.7 times worse than `polling = "always"`.
Milliseconds mean a queue, so the plan was to find each queue and let small writes overtake there.

That plan was mostly wrong. The queue is one shard's thread, and it is full of small requests. The gap to `always` is now about a tenth, and every goal is still missed.

## How it was measured

A trial build read its switches from shared memory. Variants took turns of 0.2 s in one cluster, with the same arrivals, and no host was stopped.
The commit "Switch between designs within one cluster" has that code, and the two whose subjects begin with "Try letting" and "Try serving" have the designs.

Figures are small writes' µs on the busiest of three hosts, on the polled drive, from virtual machines of 32 cores that ran nothing else. Each variant had about 2 s in a run, which is some eight surges of the busiest disk.
So p99 is noisy: variants that should be alike differ by up to 2.5 times in one run. Figures from a "busy machine" are of two hosts beside compilers, and leave out the requests near a stall of over 0.8 ms.

## The queues

This is the mean time of the writes that took over 200 µs in the daemon, in three traced runs. Tracing itself slows the shard.

| they waited for | slow writes | the others |
| --- | --- | --- |
| the shard's turn before theirs | 96, 82, 104 | 15 |
| the front end's queue | 18, 14, 19 | 4 |
| the link, which includes a turn at each end | 170, 125, 149 | 51 to 61 |
| the mirror's flash | 51, 34, 37 | 26 to 31 |
| their own flash, or an earlier record of their disk | under 1 | under 1 |
| the answer | 30, 25, 30 | 8 |
| **Meanwhile their thread worked on** small requests | 290, 241, 287 | 76 to 83 |
| large requests and bulk | 34, 17, 25 | 5 |
| background work | 9, 4, 9 | under 1 |

So neither the drive nor the order of commits is the cause. These runs already kept background work out of surges. Before that it took 24 to 46 µs, on a busy machine.

## The roofline

The busiest disk makes a quarter of its host's requests, and a surge adds ten times its mean for up to 9 ms. That is about 65,000 requests a second for one shard, or 15 µs for each, beside the shard's other disks.
On a busy machine, one disk that was offered more did 51,000 to 54,000. A p99 of 200 µs would need the shard to be about half idle in a surge, and so about 8 µs for a request.

The profile of that shard is flat. With its sends at a sibling, copies took 10%, buffers and allocation 10%, the index and the map of runs 7%, checksums and digests 4%, and the clock 3%.
The stand-in for the drive and the bulk thread were each about half busy.

The milliseconds arise in the guest. Its ring holds 85 requests, which is 1.3 ms of a surge. Whatever the shard puts off stays in that ring, and once the ring is full, the next small write cannot be sent at all.
When the ring was nearly full, 65 of its requests were large ones, which already wait out a surge. So there is no room to put reads off too. A guest with several queues or indirect descriptors has more room, and was not measured.

## First design: small writes overtake everywhere

Each row adds one thing to the second. The first of three runs timed out while it set its cluster up.

| p99 | `mixed` | `database` | outcome |
| --- | --- | --- | --- |
| before | 543, 2,324 | 3,552, 2,011, 698 | |
| the bulk thread and the spares stay awake, and background work waits out a surge | 565, 2,078 | 2,398, 1,152, 1,606 | Kept in part. |
| Reads wait up to 300 µs for a turn without writes. | 1,945, 6,835 | 2,671, 1,286, 577 | Three times worse under `mixed`. |
| A large read waits until the drive has no other large operation. | 482, 1,605 | | Within the noise. On two cores, with short jobs kept, large reads' median rose from 2,690, 591 and 630 to 7,398, 630 and 1,221. |
| Large writes do too, 64 KiB at a time. | 473, 4,581 | | No gain. |
| A disk with small writes numbers only 64 KiB of large ones at a time. | 783, 2,192 | | No gain. |
| No hedge goes out for 5 ms. | 573, 1,736 | | No gain. We had suspected that hedges feed a surge. |
| **A sibling makes more of the shard's sends.** | 534, 899 | 2,537, 823, 1,469 | Kept. |

Two more were tried later. Serving each turn's writes before its reads took p90 from 189 and 195 to 174 and 181, and left p99 at 368 and 356. But on a busy machine, where the shard is saturated, p99 rose from 1,022 and 904 to 1,183 and 1,263.
Giving large requests a slice every 100 µs, so that they leave the ring, raised p99 there from 809 to 1,424.

## Second design, which was kept: take work off the shard

A wake of another thread holds a shard up for 17 to 22 µs on these machines, and shards made some 1,500 a second. A send takes about 10 µs at any size.

- **Relief** begins at two waiting requests and lasts for 1 ms. It had needed four, and lasted for 250 µs.
- The sibling also sends **acknowledgements and requests for leases.**
- **Background work** waits for a pause of 100 µs. The old 45 were less than a write's wait for its mirror. Without a pause it begins once it is owed 500 µs, and not 50.
- The **bulk thread** polls for 500 µs after a job, and not for 50.
- A shard keeps a **short job**, of up to 64 KiB, unless it has small writes and the bulk thread is awake. That is decided in the driver, so the simulator keeps its slow computations.
  Keeping every short job raised p99 from 712 to 831 on a busy machine.

Each row below takes one change away. The floor's p99 was 137 and 122. In the third run the hypervisor held cores back, and every variant took 18 to 52 ms.

| `mixed` | p50 | p99 | large writes' p50 | large reads' p50 | cores |
| --- | --- | --- | --- | --- | --- |
| none of the changes | 96, 98 | 1,875, 539 | 614, 536 | 510, 410 | 3.6 |
| **all of them** | 101, 105 | 369, 379 | 498, 464 | 371, 326 | 3.85 |
| the old start and length of relief | 93, 99 | 351, 725 | 508, 441 | 387, 336 | 3.85 |
| relief for records alone | 97, 105 | 374, 2,213 | 496, 463 | 375, 330 | 3.8 |
| background work as before | 98, 100 | 444, 454 | 482, 446 | 356, 308 | 3.8 |
| the bulk thread as before | 102, 102 | 457, 337 | 532, 508 | 362, 334 | 3.55 |
| no short job is kept | 102, 105 | 400, 969 | 527, 462 | 414, 324 | 3.85 |

The 1,875 was 352 without the requests near stalls. So the gain in p99 is clear only where the shard is near its limit, and no single change's gain in it is established. Relief costs the median about 6 µs.
`peak` did not change: 210 before and 206 after, on 2.6 cores. Under `mixed`, destage still kept the array 99.8% busy, and 98.2% on two cores, in one run each on a busy machine. Repair and memory were not measured.

Counting a sibling's records as small requests, which gives them precedence, then took p90 from 189 and 195 to 178 and 179, and p99 to 335 and 364. That was kept too. Calling spares at a tenth of a thread's load gained nothing.

## The gap to `always`

In `bench --turns` the default now takes 440 and 359, and `always` 408 and 312. In the third run, with cores held back, they took 5,603 and 12,356.

We had guessed that those turns were unfair, because a thread could take its stop for a neighbour on its core, and give up polling. One pause no longer does that. But without this change the default took 383 and 432, so the guess explains little.

## A bulk writer beside small ones

Shards had waited 1 ms before they helped with bulk beside small writes, and a stream of large writes keeps less than that queued. They now wait for 300 µs, and then for a pause between their own small writes.
These are from the one undisturbed run, in which the writer offered 2,500 MB/s beside `peak`. In two disturbed runs the writer also got more from the second row than from the first.

| shards help after | its MB/s | other disks' p50 | their p99 |
| --- | ---: | ---: | ---: |
| 1 ms | 940 | 82 | 219 |
| **300 µs, and a pause or 10 ms** | 1,370 | 103 | 264 |
| 100 µs, and a pause or 1 ms | 1,730 | 120 | 292 |

## What stays missed

| p99 | goal | before | after | runs with cores held back, after |
| --- | --- | --- | --- | --- |
| `mixed` | 200 | 1,875, 539 | 369, 379 | 52 ms |
| `database` | 200 | 5,297, 1,246 | 3,900, 1,304 | 13 ms |
| `mixed`, other disks while ten migrate | 200 | | 664, and 477 before the move | timed out |
| `mixed` on two cores | 300 | 3,392, 4,398 | 4,508, 3,788 | 101 ms |
| `mixed` at twice the peak | 1,000 | 11,538 | 12,736 | 300 and 124 ms |

On two cores there is one shard and no sibling. It has 25,000 requests a second of its own before any surge, and burns 1.9 cores. So two cores can be had, but only at ten times the p99.
At twice the peak a surge is 130,000 requests a second, which is more than twice what one shard does. Only a disk that is served by several threads could take that, or a request that costs a third as much.

Under `database` the slowest writes wait in the front end's queue, behind the same saturated shard. On a busy machine, a window of 96 small writes in place of 32 took p99 from 1,014 to 707.
With 192 KiB of them taken in a turn as well, it went from 348 and 990 to 379 and 888. That is within the noise, and other disks would wait longer, so neither constant was changed.

A MiB written took 3,624 µs of processor time in one run, against a floor of 610. Nothing was built for it here. In a profile, going to sleep and waking took a fifth to a third of each thread's time.
[large-requests.md](large-requests.md) has the rest of that account, and the larger drafts and fewer wakes that were tried.
