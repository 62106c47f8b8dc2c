# Writes first

## The problem

With [link threads](link-threads.md), the queue in a surge was still at the shard. Stage marks, kept for each half millisecond with at least 25 requests, show where its time went.
These are µs for each request of any kind, and in brackets for each time that the stage ran, in a plain build on a virtual AMD EPYC (Milan). The marks themselves cost about 0.5.

| stage | `mixed` | `database` |
| --- | ---: | ---: |
| reading the ring | 1.15 (1.1) | 0.87 (0.9) |
| a write's copy from the guest | 0.57 (1.4) | 1.15 (2.0) |
| its checksums and digest | 0.54 (1.3) | 1.19 (2.1) |
| its commit to the index | 0.61 (1.2) | 0.41 (0.7) |
| a read's look-up | 0.86 (2.0) | 0.54 (2.4) |
| verifying it | 0.99 (3.1) | 0.87 (4.4) |
| starting flash operations | 0.64 (1.2) | 0.59 (0.9) |
| finishing flash writes | 0.51 (1.3) | 0.57 (1.2) |
| background work | 0.92 (3.4) | 0.57 (3.7) |
| some twenty others, none over 0.9 | 6.9 | 5.5 |
| **all** | **13.7** | **12.3** |
| the time between two requests | 15.3 | 15.7 |

So no stage is worth more than a tenth, and the shard is nearly saturated. But the tail is steep there. As the machine's speed drifted, one build under `database` cost 10.0, 12.3 and 14.5 µs a request,
and its p99 was 465, 1,551 and 13,790 µs. A fifth less work in a write's way is worth a factor of three or more.

## What was tried

Figures are small writes' p99 in µs, and in brackets the typical one, which is the median of those of each tenth of a second. Each row has three runs of 2.5 s with `--turns`, in which the rows of one table had the same arrivals.
The hypervisor held cores back for under 0.4 s in each minute.

| | `mixed` | `database` |
| --- | --- | --- |
| as it was | 323 (173), 223 (186), 235 (202) | 486 (278), 695 (204), 257 (187) |
| reads give way, with a step for 8 other events | 231 (172), 230 (178), 208 (166) | 566 (244), 888 (204), 256 (170) |
| and **a link keeps the records for 30 µs** | 170 (160), 197 (169), 223 (177) | 588 (232), 285 (195), 210 (163) |
| for 60 µs, with a step for 3 events | 498 (166), 438 (168), 383 (195) | 681 (287), 280 (201), 233 (172) |

| starting from the third row | `mixed` | `database` |
| --- | --- | --- |
| no more | 221 (174), 215 (191), 224 (179) | 863 (188), 796 (250), 257 (208) |
| link threads copy and sum every write of 8 to 16 KiB | 1,186 (197), 203 (186), 188 (171) | 267 (196), 367 (262), 297 (204) |
| **only those with two more behind them** | 209 (172), 236 (185), 184 (171) | 250 (176), 391 (242), 283 (201) |
| none, but a turn takes 4 writes and not 16 | 194 (175), 201 (184), 168 (162) | 996 (196), 452 (248), 263 (191) |

Handing pages out gains little in a usual surge, and caps the worst ones. Short turns may gain `mixed` something, but would cost a saturated host its batches, and were not taken.

These lost:

- **A deadline for reads.** The first version put a read's step off for at most 300 µs. In a real surge all were overdue, and were served at once: the slowest writes waited 270 to 790 µs for one turn.
- **One queue for all steps of reads.** A tester found that one disk's deep queue then holds its neighbours' reads.
- **Prefetching.** With the first lines of each of a write's pages, its copy took 1.3 to 2.6 µs, against 1.4 to 2.7. With all of a read's buffer, verifying fell by 0.3 to 0.8 µs, and the prefetch cost as much.

## Turns hid a backlog

In whole runs of 3 s, reads that gave way without limit had the better typical p99 under `mixed`, about 200. But the p99 was over 1.5 ms in 9 runs of 21, and reached 21 ms. A turn of 0.1 s seldom has such a surge.
The daemon's own trace had a p99 of 365 in that worst run, so the writes waited in the guest, presumably behind a queue that was full of reads.

I guessed that reads which had all been begun filled their window at the flash, and fell back to tasks. Counters showed not one such read, and no late lease either. Finishing reads before beginning others changed nothing, nor did a share four times larger.
My next guess is that a shard which keeps up with writes makes no batches of them, and so loses capacity just when it needs it. That is not proved. Bounding the backlog ended the stalls:

| steps of reads that may outlast a turn | `mixed`, six whole runs | their typical p99, median | small reads' p99, worst | `database`, in turns |
| --- | --- | ---: | ---: | --- |
| **none** | 258, 229, 373, 653, 472, 290 | 232 | 898 | 538, 433, 331 |
| 8 | 808, 424, 567, 371, 246, 412 | 208 | 1,347 | 878, 500, 299 |
| 24 | 900, 411, 293, 225, 998, 250 | 201 | 2,475 | 431, 908, 365 |

Putting reads off buys a tenth of the typical p99, nothing of the real one, and doubles that of reads. So the mechanism went. What is left is an order: within a turn, writes are on their way before reads are looked at.
That order's own gain was not timed in turn with the old one.

## Measuring

A new virtual machine's memory is not yet backed, and its first touch stalls a core. In the first series cores were held back for 32 to 111 s in each minute, and no result meant anything.
Touching nearly all memory beforehand brought that under 2 s in all but one of the next 36 runs. Other tenants may also have differed.
