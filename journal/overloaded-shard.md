# What an overloaded shard spends its time on

A shard with no idle turn gains nothing from scheduling, so the aim was to give it less to do. The profile is flat, and no request was made cheaper.
But an overloaded shard made more work for itself in one way, which is fixed, and it gives large requests too little time.

## How it was measured

`perf` sampled the shards of two evenly loaded hosts under `tandem-lab bench --polling never`, with call graphs. The build was the release build with frame pointers.
The machine was a virtual AMD EPYC (family 26) with 32 cores and a load of 65 to 170. It has no hardware counters, so instructions and cache misses were not counted.

A request cost 20 to 53 µs there, against 10 to 15 on a quiet machine. **Only shares and counts mean anything below.** The latencies of identical runs differed more than tenfold.
Variants were switches in one build, which also counted why each read left the direct path.

## The profile

This is `mixed` at 6,000 writes a second, over vhost-user on the polled drive. The shares are of the time outside the kernel, which was 53 µs a request.

| work | share |
| --- | ---: |
| reading the rings, with the copies from guests | 11% |
| admitting requests: records, checksums and look-ups | 10% |
| finishing flash operations, with verifying | 7% |
| acknowledgements, with the commit to the index | 6% |
| a mirror's appends | 4% |
| carrying out actions: answers, flash and links | 12% |
| destage, the census and the scrub | 10% |
| large reads' and misses' tasks | 7% |
| large writes' steps | 3% |

The rest is mostly the loop itself, with its sleeps. Across all of these, `memmove` had 8%, reading the clock 4%, searches of B-trees 3%, and checksums 2%. Page faults had under 0.1%.
Over NBD, `sendmsg` and `recvmsg` added 15 µs to a request's 48.

With `--polling always`, a shard made no system call for a request over vhost-user. In a second it made 6,000 to 10,000 calls of `epoll_wait` and about 2,500 of `sched_yield`, both by the clock, and under ten writes.
A real drive and a guest that wants interrupts would add theirs.

**The fixes since 0.6.0 do not show.** The gate had no sample, and [labels](labels-first.md) had under 0.1%. So the shard's time does not explain [large requests' slower medians](cost-of-the-fixes.md#the-fixes-after-060).
Their wait for a label was not traced.

## Kept: a probe that leaves the shard's delays out

[A busy shard took its flash for slow](bugs/busy-shard-takes-its-flash-for-slow.md). These are runs of `database` at 20,000 writes a second on mapped flash, in turn.

| | before | after |
| --- | ---: | ---: |
| small reads that went round, on the worse host | 21%, 11% | none, none |
| reads' tasks, µs for each request of both hosts | 1.9, 1.3 | 0.6, 0.7 |
| all time outside the kernel | 20.9, 22.9 | 21.7, 22.8 |

The whole is within the noise, and the hosts fell behind either way. The cost grows with the share that goes round. On the polled drive that share reached 76%, and reads' tasks then took a fifth of the shard's time.
But the stand-in's thread had no core of its own there, so that drive really was slow at times, and one host still went round after the fix.

## Not kept: a direct read that waits for room

A read that finds its window at the flash full becomes a general read. In an overload of `mixed`, that was up to nine in ten of the large reads that fit a slice, and no small one.
The trial let a short task wait for room, and then began a direct read.

Reads' tasks took 0.68 and 0.71 of the time of writes' admission and acknowledgement, against 0.78 and 0.69 without it. That is no gain. Such a read takes nearly as many steps as a general one, and looks its range up twice.

## Large requests' slice

Once small requests have used up their allowance, large ones got 8 µs in each turn, however long that was. Background work got a third of the turn. Turns over NBD take hundreds of microseconds in a surge,
so by reading, large requests then had a few per cent of the thread, and need about a tenth. 0.5.0 had three shards. That is the likely cause of large reads' tail over NBD.

The trial gave them a third of the turn too, up to 1 ms. These are three runs with `--turns` of `mixed` over NBD at 6,000 writes a second, in ms.

| p99 | 8 µs | a third of the turn |
| --- | --- | --- |
| large reads | 204, 220, 199 | 163, 184, 190 |
| large writes | 171, 225, 164 | 141, 141, 160 |
| small writes | 124, 159, 137 | 136, 122, 136 |

Most of those times are waits for a core, so this needs a quiet machine. One whole run on mapped flash took large reads from 301 to 81 ms. Sending four pieces of large answers in a turn, in place of one, gave 119.

## Not tried

Each of these is under 2% of a request by the profile.

- An `Action` has 320 bytes and an `Event` 232, where a message has 144. Moving actions takes about 1.2%.
- `Store::hold` descends a tree for each record, since it takes the newest segment out before it puts it back. That is 1%.
- Buffers' pools and reference counts take about 4% together, in a dozen places.
