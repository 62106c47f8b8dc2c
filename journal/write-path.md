# Where a small write's time goes

## The problem

The first working version had a p99 of 630 µs at peak, beside a floor of 213. We had expected about 80. Even the floor's median was
70 µs, for 20 µs of flash.

Timing each step of the loop on the busiest host (12,500 writes a second, and mirroring) gave, out of every 2 s:

| TCP sends | TCP receives | the protocol | flash | answers | waking the array's thread |
| --- | --- | --- | --- | --- | --- |
| 312 ms | 143 ms | 249 ms | 123 ms | 57 ms | 32 ms |

So the thread was half busy, a send on loopback cost 10 µs, and a write meets a busy thread four times. In a burst, turns grow to
tens of microseconds, and latency is about six turns.

## Options

p50 and p99 in µs on `peak` over NBD, 3 s runs on quiet machines. Rows that stand together are from the same machine.

| design | p50 | p99 | cores |
| --- | --- | --- | --- |
| one thread | 133 to 166 | 529 to 740 | 1.1 |
| links and TLS on a second thread of their own | 95 to 97 | 270 to 312 | 2.1 |
| the same, yielding the core only every 50 µs | 96 to 104 | 302 to 314 | 2.1 |
| | | | |
| links on the array client's thread | 102 to 121 | 312 to 963; p99.9 676 to 5,263 | 2.0 |
| the same, never returning freed memory | 106 to 116 | 303 to 341; p99.9 423 to 483 | 2.0 |
| the same, with fat LTO and one codegen unit | 86 to 108 | 234 to 344 | 2.0 |
| | | | |
| as kept: background work also waits for a lull | 105 to 108 | 280, 394, 631 | 2.0 |
| the same on one thread (`polling = "always"`) | 125 to 135 | 467, 576 | 1.1 |
| | | | |
| as kept | 101 | 300 | 2.0 |
| never polling | 313 | 906 | 1.0 |

The second thread halves the tail. Giving it a core of its own was a little faster, but the array client then makes it 2.1 cores, so they
share one. That variant was never committed. One thread remains what a host does when it is quiet or cores are scarce. Fat LTO doubled the
build for a gain within the noise, and was dropped. Waiting for a lull has no measurement that separates it from the noise.

Splitting by role instead, with one thread for a host's own disks and one for mirroring, would need no hand-offs. It needs the store shared
between threads.

## Wrong guesses

- **That allocation and the protocol were the cost.** System calls and cache misses are. But the allocator did matter, in p99.9.
- **That `mixed` collapsed for want of CPU.** Its median was 171 ms on a fresh machine and 0.2 ms on a used one. Flash in memory was only partly
  written beforehand, and a page's first use goes to the hypervisor. After touching it all, the median on a fresh one was 0.3 ms.
- **That a run with p99 of 169 µs was a gain.** A cache line takes 55 ns between some of this machine's cores and 240 ns between the others, and
  which is which changes from second to second. We could not repeat that run. One without TLS gave 191, and another 261 against 254 with it.
- **That a stall of 0.9 s was a lost wake-up.** The benchmark had filled one mirror to the point where heavy disks are slowed. That point is
  abrupt when a disk writes thirty times faster than it drains. It is now at 80%, and [credit.md](credit.md) has how it was smoothed.

The search went on in [tail.md](tail.md), by tracing.
