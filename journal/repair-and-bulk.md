# Repair and bulk beside small writes

0.6.0 bought its p99 partly by starving everything else. Under `mixed` it repaired 85 MB/s a host, and one thread did nearly all of a bulk writer's bytes.
Each change here is judged by two numbers: small writes' p99, and the rate of the work beside them.

All figures are from plain builds on an otherwise idle virtual machine with 32 cores of an AMD EPYC (family 25), with four cores a host and the polled drive. Latencies are in µs.
A cell has every run in order. The hypervisor held the processors back for 0.02 to 0.3 s during each comparison, unless the text says otherwise. [The manual](../docs/benchmarks.md#beside-060) has the result.

## The benchmarks misled

- `--bulk` moved from disk to disk. A disk whose turn was over still had its own backlog, and counted as a neighbour, so the manual said that neighbours fell 2.5 s behind. One disk now writes it all.
- `mirror-loss` had no rate. Our first one was wrong too: it asked each disk in turn, which took longer than the repair, and gave 204 and 224 MB/s for an idle host. One `status` gives 450 to 590.
- `full-size-failover` had three shards. See [first-read.md](first-read.md).

`bench-goals` now has `repair`, `destage`, `bulk` and `far-mirror`. The simulated storms repair at no more than 600 MB/s a host, which is what real hosts did at `peak`.

## One rule for background work

Background work waited for 100 µs without a guest, or until it was owed 500 µs. A busy shard has no such gap, so each of a chunk's dozen steps waited for the debt, while the shard polled idly for a third of its time.
A third rule gave small requests an allowance of 10 ms, which all other time refilled.

Now large requests and background work take a step in every turn that has no small request. Small requests may have three quarters of the thread, and 10 ms more. The gap, the debt and their file are gone.
The first design, which did this only during a repair, would have added a fourth rule and a state to the protocol. It was not needed.

| this change alone | before | after |
| --- | --- | --- |
| repair under `mixed`, MB/s a host, by the first and too slow measure | 100, 97 | 238, 182 |
| p99 meanwhile | 485, 650 | 371, 268 |
| `mixed` in turns: p99 | 1,058, 421 | 421, 319 |
| the same: the median of each tenth of a second's p99 | 267, 244 | 274, 238 |
| `database` in turns: p99 | 580, 575 | 799, 443 |
| the same: that median | 278, 314 | 274, 314 |
| `mixed` on two cores, which have no bulk thread: p99 | 958, 1,134 | 681, 758 |

The processors waited 0.62 s during the runs of `mixed`. We had expected a step in every idle turn to cost the main number, since the gap was there to protect it. It does not show in turns, but [whole runs of `database` are worse](#database-is-worse-than-in-060).

Two variants were tried in the same turns.

- **Large requests and background work take turns alternately.** That median was 278 and 250, and large writes' p99 rose from 8.4 to 10.4 ms. It was dropped.
- **Small requests have a half, and not three quarters.** At twice the peak that median was 479 and 402, against 266 and 300, and 429 and 410 before. Large writes' p99 was 8 ms against 12. Small writes are the main job, so they keep three quarters.

Large requests used to get 8 µs a turn however long the turn was, and so [starved in an overload](overloaded-shard.md). They now share the quarter. That was not timed by itself on a quiet machine.

## Help for a flooded bulk thread

A link thread with small requests helped only with jobs that had waited 1.5 ms. The window of drafts holds about 1 ms of work, so few had. Waits cannot show a flood, but the bulk thread's own time does.
Once it has worked for 20 ms more than two thirds of its time, link threads help after 100 µs. That is the same leaky bucket as the shard's.

| one disk offers 2,000 MB/s beside `mixed` | MB/s taken | other disks' p99 |
| --- | --- | --- |
| before both changes | 537, 581 | 275, 603 |
| **help after 100 µs** | 1,259, 1,489, and later 1,510, 1,278 | 303, 310, 916, 305 |
| after 400 µs | 1,316, 1,224 | 255, 284 |
| at once | 1,099, 1,350 | 688, 347 |
| a shard's window of drafts is 2 MiB | 1,437, 1,435 | 318, 290 |
| it is 3 MiB, and a disk's is 2 | 1,375, 1,668 | 564, 345 |

We guessed that the window was the limit. It is not: the wider ones gain less than runs differ, and would queue more on a slow link. Under plain `mixed`, in turns, the median of the tenths' p99s was 268 and 251 with this rule, and 274 and 238 without.

## The window of small writes

It was 32 whatever the mirror's distance. It now follows the quickest write of the last 50 ms, at one write for each 10 µs. With flash that takes 10 ms, a disk went from 3,170 writes a second to all of the 6,000 that it was offered.

That was not enough. [A round trip can be the window's own queue](bugs/window-feeds-itself.md), so the window also holds no more than the host answers in 50 ms.

## Repair's goal

One comparison missed it, with a p99 of 321, 561 and 643. Hosts with almost no guests took 611 to 682 in the same runs, during which the processors waited 1.35 s. With a wait of 0.12 s, `bench-goals` gave 627 MB/s against an idle 673, and a p99 of 273.
Three single runs before those gave 371, 268 and 438.

## `database` is worse than in 0.6.0

| p99 | now | 0.6.0 |
| --- | --- | --- |
| whole runs | 478, 564, 343 | 251, 249, 340 |
| whole runs, on another machine and in the other order | 262, 249, 299, 298, 254 | 189, 212, 219, 207, 204 |
| in turns | 405, 562, 429 | 545, 475, 356 |

We first took the difference for noise, since turns did not show it. But all eight whole runs are worse, and turns are themselves twice as slow, so they may hide it.
The cause is not known. One suspect is a step of background work in the short pauses of a surge, which the old rule kept out. The remedy to try is to leave those pauses idle while small requests are over their share.
`database` had not been timed since 0.6.0, so any other fix may be the cause too.

## What stands in the way

| goal | result | why |
| --- | --- | --- |
| `mixed` and `database` under 200, or 1.25 times the floor | 247 and 262, beside floors of 148 and 199 | The shard is full in a surge. During the slowest 1% of writes in one traced run, it served small requests for 415 µs and small reads for 276, did background work for 0.3, and polled for 20. [No stage of a request is worth more than a few percent](overloaded-shard.md). The profile-guided build was not timed. |
| 1,500 MB/s of bulk | 1,399 | Three threads move it, beside 1,000 MB/s of ordinary reads and writes. A profile shows them nearly out of polling: `epoll_wait` and its system call took under 4% of each, where they take over 20% of a link thread under plain `mixed`. The stand-in for the drive was half idle. |
| Twice the peak under 1 ms | 30 ms, and no run fell behind | The floor itself took 177 to 686 ms, so this machine cannot show the goal. |

A disk's decisions would have to be spread over threads to do better in a surge.
