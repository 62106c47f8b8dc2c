# NBD under mixed traffic, and the requests that are not writes

## NBD misses its goal: the first tries

The goal for small writes' p99 under `mixed` over NBD is 300 µs. With a thread for each shard it was 2 to 5 ms, where vhost-user took under 0.4 ms. Three changes were built, none showed
a gain beyond the noise, and all were reverted. They are in the commit "Try NBD's long payloads on the shard, and smaller windows for reads".

Each figure is the median (and the worst) of three runs in which the variants took turns, in µs. The quiet machine had three hosts of four cores at peak, with a thread
for each shard. The busy one had two hosts of three cores at 3,500 writes a second, with threads on demand.

| small writes | quiet: p50 | p99 | typical p99 | busy: p99 | typical p99 |
| --- | ---: | ---: | ---: | ---: | ---: |
| **as it is: another thread moves long payloads** | 147 (190) | 3,792 (5,294) | 1,090 (1,201) | 1,656 (4,793) | 435 (937) |
| the shard reads them itself, 64 KiB at a time | 153 (159) | 3,555 (8,770) | 740 (1,387) | | |
| it also sends long replies itself | 152 (157) | 3,818 (5,895) | 718 (2,125) | 1,043 (4,367) | 426 (3,570) |
| the socket is asked for a buffer of 2 MiB | 144 (184) | 2,999 (5,769) | 854 (2,181) | 1,025 (5,529) | 523 (1,805) |
| all three | | | | 2,718 (4,410) | 584 (3,486) |

The guess behind them was that small requests wait for the hand-over to another thread. That is at most a small part. What is known of the rest:

- A disk has one stream. A MiB takes about 280 µs to cross it, so one large request ahead of a small write uses up the goal, whatever the server does.
- A request costs the shard a receive and a send more than over vhost-user. A lone trim takes 10 µs longer. In a trace on the busy machine, the shard spent 83% of
  its slowest writes' time on other small requests.

The first of those two points turned out to be wrong, as the next section shows.

## Which queue the slowest writes stood in

With threads on demand, p99 was 7.9, 17.4 and 18.4 ms on the quiet machine. We dumped every request's times, and looked at the slowest hundredth of the busiest host's small writes:

- All of them had met both a write and a read of over 64 KiB on their own disk.
- They came in 6 to 11 spells of 5 ms, in a run of 2.5 s.
- For none of them had another disk of that host been even half as slow at the time.
- In the undisturbed run the generator was late for none of them. In the other two it was for 4% and 37%.
- The daemon did not see the wait. In one run with a thread for each shard, its slowest write took 1.4 ms while the client's p99 was 6.8 ms.

So they stood in one disk's stream, before the daemon had read them. In a surge the busiest disk asks for about 70,000 requests a second and 0.8 GB/s each way, for up to 9 ms. A turn of the shard then takes some hundreds of
microseconds. In one turn the server read at most 96 KiB and about 16 requests, and sent one large reply. Every request of over 64 KiB also lent the socket to the bulk thread, which cost the stream two turns or more.

## What one stream allows

These are the medians of 501 calls on a Unix socket, in µs, with both ends on one core and the data not in its cache.

| | send | receive | `vmsplice` and `splice` | receive after that |
| --- | ---: | ---: | ---: | ---: |
| 16 bytes | 1.0 | 1.0 | 1.6 | 0.9 |
| 4 KiB | 1.6 | 1.4 | 1.6 | 1.1 |
| 64 KiB | 10 | 6.5 | 4.2 | 8.5 |
| 1 MiB | 131 | 81 | 59 | 166 |

At those speeds, by a rough count from the workload's sizes, only about 0.3% of small writes would wait over 200 µs for a large request's bytes. So one stream does not by itself rule the goal out.

Between two cores it costs far more. In a profile of the daemon, sending took 10 µs a request and receiving 5, and the copy into the socket ran at about 1.5 GB/s. That nearly doubles what a request costs its shard, and at 70,000
a second it is a whole core before any batching. A disk has one shard, so that shard falls behind in a long surge. This is what is left.

Splicing would save the shard that copy, and was not built. A client could keep the pages, and so see whatever their buffer is next used for.

## Three designs

**A. The shard moves every byte itself, and more of them in a turn.** It reads up to 192 KiB, taking the end of a payload and the requests behind it in one call. Small replies and 128 KiB of large ones share one send. With
structured replies, a small answer passes between a large one's chunks. This is what was kept. It also removed jobs of several steps from the bulk queue.

**B. Any thread sends the large replies.** A lock that nobody waits for guards the socket, and whoever holds it takes the waiting small replies along. So the stream never waits for a job that has not started.
It is the commit "Let any thread send NBD's large replies, between the shard's small ones".

These are three whole runs each, in turn, on the quiet machine with three hosts of four cores at peak, before the changes in [small-write.md](small-write.md). Each figure is the median (and the worst), in µs.
The first row is from an hour earlier, on another such machine.

| small writes | p50 | p99 | typical p99 | large reads' p99 |
| --- | ---: | ---: | ---: | ---: |
| before | 195 (263) | 17,406 (18,440) | 3,308 (5,821) | 22,435 (23,392) |
| no lending, with about the old sizes | 164 (183) | 6,400 (6,650) | 1,036 (1,038) | 13,708 (15,610) |
| and larger turns, and a larger send buffer | 169 (203) | 3,310 (5,324) | 653 (825) | 11,757 (17,742) |
| **and structured replies, which is A** | 175 (206) | 4,658 (4,678) | 740 (1,286) | 18,023 (24,138) |
| B, while being traced | 192 (192) | 3,059 (4,356) | 986 (1,030) | 17,885 (21,134) |
| vhost-user | 109 (111) | 592 (760) | 335 (395) | 10,208 (10,608) |

Structured replies gained nothing that these runs could show. They stay because they bound a small answer's wait behind a read of 32 MiB, and because NBD's block status needs them. B gained nothing either, here or in three runs
in turns on the busy machine, where its typical p99 was 766 against A's 761. Our guess is that the bulk thread has no time to spare in a surge.

In turns on the busy machine, with two hosts of three cores at 6,000 writes a second, p99 was 4,613 (10,572) before, 2,480 (4,262) with A, and 1,860 (3,520) over vhost-user.

**C. Reads give way to small writes.** It is the commit "Try letting an NBD stream's reads give way to its small writes". These are six runs in turns, on the busy machine only, at 7,000 writes a second.

| small writes | p99 | typical p99 |
| --- | ---: | ---: |
| A | 3,046 (4,750) | 1,792 (3,065) |
| chunks of 64 KiB go only in the slice for large requests, and the send buffer is the default | 4,279 (10,245) | 1,870 (4,470) |
| and a turn reads 512 KiB, but submits only four reads of each size beside small writes | 2,677 (5,191) | 1,034 (2,686) |

The generator's own lateness had a p99 of 0.2 to 4.4 ms in those runs, so they decide nothing, and C was reverted. Its last row deserves a run on a quiet machine. The other design to try is a thread that does all of a busy
stream's system calls. It would need a fifth core.

**Both goals are missed.** `mixed` is ten times over its limit or more. `plain` took 221 (227) µs against 763 (798) for QEMU's mirror, which is 0.29 of it and not a fifth. That was measured with B, which differs from A only in a lock for such writes.

## A real client

The benchmark's client polls its socket, and may have 1,024 requests in flight. QEMU sleeps between events, and as far as we know has at most 16 in flight on its one connection. So a real guest's surge queues inside QEMU,
where no server can help. These are the seconds that `qemu-img bench` took on the busy machine, three runs each in turn.

| | before | A |
| --- | ---: | ---: |
| 256 writes of 1 MiB, 8 at a time | 0.33 (0.43) | 0.23 (0.30) |
| 1,024 such reads | 1.00 (1.18) | 0.91 (0.91) |
| 512 reads of 1 MiB, one at a time | 0.84 (1.09) | 0.65 (0.77) |
| 30,000 writes of 4 KiB, 16 at a time | 0.92 (1.21) | 0.75 (0.98) |
| 30,000 such reads | 0.77 (0.83) | 0.79 (0.81) |

## Everything else

`tandem-lab bench operations`, one run on the busy machine, one request at a time, before [the cheap proof](read-proof.md). The polled drive takes 80 µs for a read, and copies
2.8 GB/s.

| p50, µs | vhost-user | NBD | the limit |
| --- | ---: | ---: | --- |
| read of 4 KiB | 108 | 124 | 80 for the drive |
| read of 1 MiB | 460 | 744 | 455 for the drive. A simple NBD reply cannot begin until all of it is verified. |
| trim of 4 KiB; of 16 MiB | 48; 69 | 58; 83 | a mirrored write, which takes the floor about 55 |
| zeroes of 4 KiB; of 16 MiB | 45; 80 | 57; 79 | the same |
| a checkpoint's export, 4 KiB; 1 MiB | | 148 to 169; 800 | a read over NBD |
| a drain of one block, ms | 68 | 63 | not worked out. It includes starting the command. |
| a drain of 520 MiB, MB/s | 454 | 514 | 2,800 for the drive |

With eight reads of 1 MiB in flight, `qemu-img bench` got 2.5 to 3.1 GB/s from an export in two runs, which is the drive's limit, and 0.7 to 0.8 in a third that other work disturbed.

The drain is furthest from the drive's limit, but the test array seems to set it. That process used 0.7 s of processor time for 384 MiB, in drains that took 0.74 to 0.87 s
at best. So nothing here was changed.

One more run each, on a busier machine, after the cheap proof:

| p50, µs | vhost-user | NBD before | NBD with design A |
| --- | ---: | ---: | ---: |
| read of 4 KiB; of 1 MiB | 99; 654 | 107; 951 | 105; 818 |
| trim of 4 KiB; of 16 MiB | 51; 70 | 62; 102 | 54; 70 |
| zeroes of 4 KiB; of 16 MiB | 53; 78 | 62; 87 | 54; 72 |
| a checkpoint's export, which is always NBD: 4 KiB; 1 MiB | 166; 1,030 | 163; 999 | 156; 844 |
| a drain of one block, ms; of 520 MiB, MB/s | 72; 290 | 71; 402 | 75; 370 |

A lone large read over NBD is still the worst, since its first chunk waits until all of it has been read and verified. Submitting it in pieces would overlap the two. That was not built: backups keep several reads in flight,
and a disk's metrics would count each piece as a request.
