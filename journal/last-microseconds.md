# The last microseconds of a small write

## The problem

After [small-write.md](small-write.md) and [mixed-traffic.md](mixed-traffic.md), `peak` missed 200 µs by a tenth, and a quiet host missed it by half. Four more changes were tried, and none was kept.

Figures are µs, from quiet virtual machines with 32 Zen 3 cores, three hosts and the polled drive, unless stated.

## Where the slowest writes wait

These are means from one `tandem host trace` of the busiest host for each load, at b056af98. Each cell has all small writes, and then the slowest hundredth. The floor took about 50 at p50 and 113 at p99.

| waited for | `peak` | a fiftieth of it | `mixed` |
| --- | --- | --- | --- |
| the thread's turn before, and the front end's queue | 13, 70 | 23, 100 | 37, 392 |
| the link, which includes a turn at each end | 52, 161 | 83, 193 | 88, 332 |
| a mirror that did not answer in time | 0, 7 | 1, 46 | 1, 32 |
| the mirror's flash, of which 20 is injected | 27, 54 | 29, 26 | 31, 43 |
| the answer | 6, 13 | 11, 23 | 13, 63 |
| in all | 98, 305 | 148, 387 | 171, 866 |
| **Meanwhile the owner's thread worked on** small requests | 57, 176 | 94, 250 | 120, 566 |
| large requests and background work | 1, 8 | 2, 8 | 14, 113 |

So the tail is other small requests. In one run in turns, `peak` took 216 by default, 207 with destage and the scrub both off, 249 with only the scrub off, and 224 with `polling = "always"`.

## Why a quiet host is slower

We had guessed that the scrub and destage push a write's data out of the caches. But on a busy Zen 5 machine, a quiet host's p50 was 135 by default, 132 without the scrub, and 140 without either.

The machine empties the caches by itself. A C program followed 500 pointers, each in a page of its own, spun on the clock, and followed them again:

| spin before the walk | none | 0.1 ms | 1 ms | 10 ms | 50 ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| ns for each pointer, median of 31 | 5 | 18 | 48 | 85 | 246 |

The likely cause is other tenants of the processor, which cannot be seen from inside. A quiet host gets a write every 6 ms, and an average disk every 125 ms. So 200 cold lines would explain the extra 50 µs. Bare metal was not measured.

## Why a host uses three cores

A write takes about 50 µs of the two hosts' threads, so 8,333 a second are about 40% of one thread. That is also the load at which a spare is called, and a spare polls for 50 ms after it was last needed.
In a profile of the busiest host all three data threads ran all the time, and the ten busiest functions were all parts of the polling loop. The array client took 0.16 cores.

| a spare is called at | p99, three runs in turns | cores |
| --- | --- | --- |
| 20% | 231, 221, 233 | 3.1 |
| **40%** | 223, 222, 248 | 2.8 |
| 70% | 320, 314, 319 | 1.7 |

One core fewer costs 90 µs, so 40% stays.

## Four tries

They are in the commit "Try four ways to shorten a small write's tail", which the next one reverts. Each was timed by itself.

| `peak`, three runs in turns | p50 | p99 | cores |
| --- | --- | --- | --- |
| as it is | 86, 86, 88 | 216, 232, 220 | 2.7 to 2.8 |
| 1. Relief also begins when two requests come within 30 µs. | 86, 86, 90 | 206, 213, 209 | 2.8 to 2.9 |
| 2. For 80 µs after a small request, three turns in four visit only the shards that had one. | 86, 81, 90 | 207, 203, 243 | 2.7 to 2.8 |
| 3. A turn takes guests' requests before it reads its links. | 84, 85, 88 | 203, 221, 221 | 2.8 to 2.9 |

| a fiftieth of it, three whole runs | p50 | p99 |
| --- | --- | --- |
| as it is | 142, 123, 114 | 345, 331, 254 |
| 2, as above | 142, 96, 130 | 321, 220, 265 |
| 4. An idle thread sends itself a message over TCP every 300 µs, to keep that code warm. | 132, 118, 99 | 257, 295, 271 |

The first was 5 to 8% better in all three runs, and is the one to try again. It was not kept because its cost to `mixed`, reads and repair was not measured, and because with `polling = "always"` it took 237, 234 and 235 beside the default's 223, 222 and 248.
The fourth lowered p50 in every run, but not p99, and it works around what may be only this machine's behaviour.

## Other requests, against 0.3.0

These are from `tandem-lab bench operations --flash-io mapped --runs 3`, in turn with de5f6da8. Each is the median run's p50, with the worst run's in brackets.

| | vhost-user | 0.3.0 | NBD | 0.3.0 |
| --- | ---: | ---: | ---: | ---: |
| read of 4 KiB | 32 (32) | 58 (63) | 47 (54) | 90 (103) |
| read of 1 MiB | 319 (332) | 392 (488) | 613 (779) | 533 (656) |
| trim of 4 KiB | 47 (52) | 44 (65) | 67 (68) | 68 (77) |
| trim of 16 MiB | 65 (75) | 72 (97) | 82 (90) | 74 (103) |
| zeroes, 4 KiB | 47 (49) | 45 (47) | 57 (62) | 63 (78) |
| zeroes, 16 MiB | 65 (68) | 67 (80) | 76 (126) | 76 (85) |
| a checkpoint's export, which is always NBD, 4 KiB | **156 (171)** | 99 (99) | **158 (163)** | 99 (99) |
| the export, 1 MiB | 736 (1,017) | 793 (846) | 718 (928) | 626 (838) |
| a drain of one block, ms | **55 (57)** | 43 (43) | **58 (68)** | 43 (44) |
| a drain of 520 MiB, MB/s | 348 (344) | 349 (276) | 306 (246) | 350 (292) |

Two rows are slower in every run, and neither was mended. An export's read is background work, which now waits for a pause of 100 µs instead of 45. That matches the difference, though no run confirmed it. The small drain's cause was not looked for.

## Beside earlier releases

These are the single runs behind [docs/benchmarks.md](../docs/benchmarks.md#the-goals), as small writes' p99. The floor took 118, 118 and 145.

| mapped flash, in turn | b056af98 | 0.3.0 (de5f6da8) | 0.1.0 (e5ae2d4) |
| --- | --- | --- | --- |
| `peak` | 223, 228, 225 | 318, 263, 268 | 636, 500, 576 |
| `plain` over NBD | 255, 227, 215 | 222, 200, 230 | 417, 351, 366 |
| `mixed` | 304, 798, 347 | 513, 1,549, 3,853 | 3.3, 2.7 and 3.0 s |

[missed-goals.md](missed-goals.md) has the runs on the polled drive.

## Ten minutes with 16 GB dirty

**This has still not been shown.** Three hosts at peak log about 150 GB in ten minutes, and the machine has 128 GB of memory. Three ways round that were tried at a small scale, on a busy machine:

- With an array eleven times as fast, the busiest host fell ten seconds behind while the array was half busy. All processes shared eight overloaded cores.
- Punching out the array's files to save their memory made the benchmark's own check fail, as it should: some reads of recent writes reach the array.
- With disks so small that most writes overwrite, one run never reached its planned dirty data, and the other was held back by a full cache until we stopped it.

So the run was cut down to one owner and its mirror, at 8,333 writes a second, with the array and etcd on a real disk:

    tandem-lab bench --subjects tandem --hosts 2 --owners 1 --duration 10m --dirty 15G --flash-size 52G \
        --array-iops 313 --dir /var/tmp/long --flash-dir /dev/shm --no-drain

It had printed no result when its limit of 890 s ended it. That limit included allocating 104 GiB of flash and dirtying it, and meanwhile the hypervisor held cores back for 924 s in all.
We do not know how far it got, or whether the setup or Tandem was slow. It should be run again without a limit, with `tandem status` beside it.
