# What is in the slowest hundredth

## The problem

With two threads, the median was about 105 µs and p99 anywhere from 290 to 1,300, from one machine to the next.
[write-path.md](write-path.md) had totals for each kind of work, which say nothing of what a *slow* write waited for. And runs
differed by more than any change that we tried, so we could not tell a gain from luck.

## How we looked

A scratch build stamped every write at twelve points in the generator, the owner and the mirror, and every step of each thread
with its start and end. All processes share one clock, so the stamps join up.

To compare designs, that build held them all, and every process switched between them by the clock, every 50 ms. One run then
gives each design the same cores, the same placement and the same neighbours. This did more for us than any one change.
Figures below are from such runs, of 14 s on 32 quiet cores, on the busiest host. Stamping adds a few microseconds.

Mean µs in each stage on `peak` over NBD, in two early runs:

| stage | every write | those from p98 to p99.5 |
| --- | ---: | ---: |
| due, until the owner has it | 24 | 57 to 75 |
| numbering it, and waiting for the courier | 11 to 16 | 37 to 50 |
| to the mirror | 29 | 86 to 93 |
| at the mirror, with 20 of flash | 39 | 76 to 79 |
| back | 19 | 45 to 57 |
| committing and answering | 13 to 15 | 28 to 37 |

No stage stands out: a slow write is slow everywhere, because it is in a burst. But the steps did show four things.

## 1. Page faults, of 5 to 12 ms

The longest steps were all inside an allocation. The heap had grown into a new huge page, and the hypervisor had to find 512
small ones for it. That happened a few times in each run, and the backlog then needed more memory. Under `mixed` on a machine whose memory had been given
back, `clear_page` was 55% of the loop's time.

The daemon now turns huge pages off, and touches 128 MB of heap as it starts. Steps over 1 ms went from nine or more in a run to
one or none, and p99.9 from 3,500 to 680 µs. It costs 80 MB of RAM, and less on a host with less than 1 GB of flash.

## 2. Giving up on polling because of the hypervisor

A thread that lost a quarter of its time took the core to be shared, and slept. We had meant that to include time stolen by a
hypervisor, which was wrong: sleeping wins none of it back, and on such a machine each wake-up is slower still. A pause now counts only if
the kernel ran another thread in it.

This rests on reasoning more than on measurement. On a machine that was losing a tenth of its time, with everything on this page, medians were 2,472, 805
and 111 µs, against 75,947, 444 and 391 before, and the floor's 128, 122 and 97.

## 3. The array client, at 8% of the courier's time

Its steps took 25 µs at the median and 150 at p99, and nearly all of its time was in steps over 25 µs.

| design | step, p50 and p90 | p99 over NBD | over vhost-user-blk |
| --- | --- | --- | --- |
| 16 KiB at a step, each one a packet | 25, 61 | 326 | 275 |
| 8 KiB at a step, corked into one packet (kept) | 15, 48 | 296 | 269 |
| the same, and the test array never asleep (f8551e1) | 13, 41 | 285 | 294 |
| that, with 4 KiB at a step | 10, 29 | 313 | 273 |
| that, with no bridging of gaps from the array | 14, 25 | 301 | 278 |

On loopback, the sender pays 20 µs to wake the array's thread. Having the array look for requests on a timer removes that, but
gained nothing beyond the noise, and made its 4 ms into 4.4. It was removed. With destage held off altogether, p99 was 306 in another
run on that machine, so there is nothing more to be had here. A thread of its own for the array would be a third core's tenth.

## 4. The order within a turn

Each alone is within the noise, and together they are not. p50, p90 and p99 over NBD:

| | p50 | p90 | p99 |
| --- | ---: | ---: | ---: |
| as it was | 120 | 215 | 425 |
| background work waits 70 µs for a lull, not 35 | 118 | 209 | 395 |
| and may be put off three times as long | 117 | 205 | 374 |
| the courier receives between any two sends | 118 | 211 | 390 |
| the loop takes acknowledgements before it writes its own copy | 118 | 212 | 440 |
| all four | 113 | 196 | 349 |

All four were kept, but with twice the deferral, not three times: a read that misses waits for it too. Offering the core every
20 µs instead of at every empty turn took 2 to 7 µs off the median.

## What it came to

Over NBD, on one machine, p99 was 452, 275 and 306 µs, beside the floor's 199, 173 and 220 ([earlier-benchmarks.md](earlier-benchmarks.md)). Before this page, on another,
it was 295, 326 and 82,703 beside 237, 176 and 199. So a good run is no better than it was. The gain is in the bad ones: in
twelve runs over both front ends, the worst p99 was 559 µs.

## What is left

A TCP send on loopback takes 10 µs whether it carries 60 bytes or 4,700, in a C program that does nothing else. It takes 5 when the
two cores happen to share a cache. It is the kernel missing on the other core's cache lines. Then each core stops about 420 times
a second, for its own tick and its hypervisor's, and loses 1.2 to 2% in all. The floor has both, and its p99 is 130 to 190 µs over
vhost-user-blk and 190 to 210 over NBD. So on these machines 200 µs is about what doing nothing costs.

We add some 35 to 55 µs at the median, in a dozen steps of 1 to 4 µs each: checksums, TLS, the index, four hand-offs. We found no one of them worth
a redesign.

## Wrong guesses

- **That the socket was badly set up.** Reno, CUBIC or BBR, `poll` or `epoll` or a bare `recv`: all within 2 µs a round trip. A
  connection for each direction makes a send 2 µs shorter, and the round trip 7 µs longer.
- **That a thread for each role would be better than a pipeline.** Adding up the steps, the owner's thread would be 45% busy, where the
  two are now 25% and 30%. And a burst is on one disk. We did not build it.
- **That prefetching would hide a record's move between cores.** It takes 1 µs, with or without.
- **That the doorbell's cache line mattered.** Leaving it alone while polling changed nothing.
- **That `mixed` was ten times the floor.** The generator was 7 ms late, on four threads. With twelve, p99 was 1.4 to 2 ms in most
  slices, and the floor's is 1.5. Half of that has passed before the owner has read the write from its socket. Reading 256 KiB at a turn
  instead of 64 gave 1,474 against 1,577, and was not kept.
