# One polling core, and more as the load needs them

## The problem

Each shard had a thread, which polled for 5 ms after any request. So a host with four cores burnt 3.3 of them under `peak`, for under half a core of work. Yet a quiet host
was slow: at a fiftieth of the peak a shard's requests are more than 5 ms apart, so most writes woke both the owner and the mirror.

One shard would do for `peak`, but not for `mixed`. With `shards = 1`, in one run of two hosts, p99 was 222 µs for both under `peak`, and 2,789 against 707 under `mixed`.
A profile of that single shard showed 0.15 cores in the array client, which has always had another core, and 0.12 in the bulk thread, which polled for 5 ms after each of destage's jobs.

## The options

| option | outcome |
| --- | --- |
| Fewer shards | No. A disk's shard follows from their number, which is fixed until a restart, so such a host could not use more cores in a surge. |
| Sleep sooner | No. It had been measured: half the cores, and twice the p99. |
| Pin all shards' threads to one core, and move the pins | Not built. The kernel would choose whose turn it is, and could not put one shard's small request before another's destage. |
| **Move shards between threads** | Built. The number of shards, their links and all that is stored stay the same, so a host runs beside 0.3.0 as before. |

## Moving a shard

A shard is full of `Rc`s, so it is not `Send`. But they all stay inside it, and `data_thread/movable.rs` has the compiler check that: the closures that make and use a shard must be `Send`.
That leaves thread-locals, which clippy now forbids. There were two. The pool of buffers holds only what is `Send`. The list of mappings that the handler for SIGBUS may blank
would have let a guest kill the daemon once its shard had moved, and is now one list for the process.

The first thread goes on running a shard until the spare that it called is awake, so no request waits for that. Each shard keeps its own epoll, and a thread sleeps in `poll` on those of its shards.

## How it was measured

Unless a busy machine is named, figures are from a virtual machine of 32 cores that ran nothing else: three hosts, the polled drive, and variants that took turns of 0.1 s within each of three runs. They are small
writes' µs on the worst host, unless a row says otherwise. The machine was a slow one, on which the old design missed 200 µs too.

## First try: follow every surge

The first thread called a spare after 400 µs at over 80% load, and the spare left 1 ms after it was last needed. `eager` called after 100 µs.

| | a thread for each shard | first try | eager |
| --- | --- | --- | --- |
| `peak`, p50 | 92, 98, 91 | 108, 124, 114 | 104, 120, 138 |
| `peak`, p99 | 265, 285, 265 | 386, 475, 432 | 341, 388, 417 |
| `peak`, cores | 3.3 | 1.5 | 2.3 |
| `mixed`, p99 | 1,556, 1,850, 2,579 | 2,944, 1,599, 2,138 | 4,758, 1,064, 4,966 |
| `mixed`, cores | 3.8 | 3.0 | 3.4 |
| `database`, p99 | 1,519, 4,244, 468 | 2,674, 2,621, 2,249 | 8,848, 5,038, 2,275 |
| `database`, cores | 3.8 | 2.2 | 2.7 |

We had guessed that the sooner a spare came, the better. But `eager` burnt 0.8 cores more under `peak` and won back little. A burst is over before the spare has woken and warmed its caches.
A spare that stayed for 3 ms, and down to half the load, did better under `database`: 1,656, 2,044 and 1,403, on 3.2 cores.

## A quiet host

A thread on a core of its own now polls for 1 s after the last request. One without `cores` keeps the 5 ms, since it may be one of hundreds on its machine.

| a fiftieth of the peak | p50 | p99 | a typical turn's p99 | cores |
| --- | --- | --- | --- | --- |
| before | 168, 181, 207 | 406, 950, 326 | 286, 288, 295 | 1.5 |
| after | 108, 115, 120 | 339, 354, 279 | 158, 165, 169 | 1.1 |

Its cost is that one write a second now keeps one core busy. The table is of a first version, which polled for 2 s. That one also left an idle host burning 1.0 cores, because
the regular probe of the flash counted as a guest. An urgent operation of the flash now starts only 5 ms of polling.

## The bulk thread

It polls for 50 µs after a job, and not for 5 ms. Under `mixed` on two cores that saved 0.35 cores. A large write's p50 was 1,453, 1,326 and 1,382, against 1,660, 1,070 and 1,177.
Small writes' typical p99 was 1,477, 1,457 and 1,380, against 1,783, 867 and 1,126.

Shards helped with a job that had waited for 100 µs. With all of them on one thread, that would put bulk in every small write's way. Always waiting for 1 ms halved one disk's
large writes: 921, 1,015 and 996 MB/s against 1,601, 1,794 and 1,963, where a thread for each shard gave 1,591, 1,992 and 2,007. So shards wait for 1 ms only while the host's guests make small writes.
A bulk writer beside such guests should therefore expect the lower figure.

## Second try, and the one that was kept: follow only a lasting load

Load is measured over 5 ms, and a spare stays for 50 ms. The columns differ in the load at which a spare is called. The floor's p99 was 103, 106 and 132, and its p50 48.

| | a thread for each shard | at 60% | **at 40%** | at 25% |
| --- | --- | --- | --- | --- |
| `peak`, p50 | 96, 99, 92 | 101, 106, 92 | 100, 103, 92 | 103, 102, 94 |
| `peak`, p99 | 290, 300, 267 | 325, 324, 305 | 296, 297, 349 | 301, 296, 283 |
| `peak`, cores | 3.7 | 2.4 | 3.0 | 3.1 |
| `mixed`, p99 | 2,731, 623, 2,861 | 4,991, 939, 1,770 | 4,554, 2,654, 696 | |
| its typical turn | 616, 440, 428 | 718, 600, 557 | 837, 461, 472 | |
| its large writes' p50 | 654, 550, 592 | 844, 764, 868 | 981, 757, 799 | |
| `mixed`, cores | 3.7 | 3.5 | 3.5 | |
| `database`, p99 | 1,930, 1,306, 2,354 | 4,058, 1,748, 1,808 | 4,570, 1,695, 2,299 | |
| its typical turn | 529, 528, 358 | 604, 625, 475 | 442, 526, 435 | |
| `database`, cores | 3.8 | 3.0 | 3.1 | |

We chose 40%, because the tail matters more than the cores. So at the peak this machine saves only 0.7 cores, and the gain is at lighter loads. Large writes pay a third more, for a bulk thread that
sleeps and gets less help. `polling = "always"` keeps a thread for each shard: 275, 269 and 313 under `peak`, on 4.0 cores.

These ran only at 60%:

- A quiet host, in whole runs, took 364, 323 and 421 on 1.1 cores, beside a floor of 130, 92 and 110. Its p50 of 120 to 150 is above a busy host's. No data thread sleeps there, so we suspect cold caches. That has not been shown.
- `mixed` at twice the peak took 28, 35 and 19 ms, against 56, 40 and 22 before.
- `database` while ten disks migrate took 8, 11 and 10 ms.

## Why one core does not hold the peak

The aim was 200 µs on 1.25 cores. Three designs kept to one thread, and all meet the second figure by missing the first.

| `peak` | p50 | p99 | cores |
| --- | --- | --- | --- |
| three shards that never leave the first thread | 140, 130, 131 | 619, 637, 648 | 1.22 |
| the same, and the last shard sends for all, so that they share sends | 142, 167, 169 | 685, 986, 863 | 1.20 |
| one shard, which is the most that such sharing could gain | 124, 138, 128 | 469, 513, 518 | 1.19 |

Sharing lost, probably to its queue at each end. It is `LINKS` in the commit "Run every shard on one data thread, and wake others under load", and the next commit removes it.

The busiest host owns 12,500 writes a second and mirrors about 6,000. At the 9 and 8 µs that their sends, receives, copies and cipher must take, that is a sixth of a core. On this machine it passes 60% often enough to
keep a spare awake. A burst's writes come 30 µs apart, so one burst then fills the thread, and all that arrives beside it queues. No way of scheduling removes that: the write itself must become cheaper.

One part did. Looking at idle io_urings took 8% of the polling thread's samples, and is now skipped. On a busy machine p50 went from 81 and 83 to 76 and 79.

## The highest rate

The aim was 500,000 small writes a second on four cores, mirroring too, which leaves 6 µs for both roles on three threads. A host does 150,000 to 225,000, depending on the machine. At 225,000 a write takes 13 µs:

| | share | µs |
| --- | ---: | ---: |
| the kernel, mostly TCP and epoll | 23% | 3.1 |
| copies | 15% | 1.9 |
| the cipher | 5% | 0.7 |
| checksums and the digest | 5% | 0.7 |
| reading the clock | 5% | 0.6 |
| the rest, in which no function has 2% | 47% | 6.3 |

So the first four alone use the whole budget. These were tried, with two hosts on mapped flash:

| thousands of writes a second | | |
| --- | --- | --- |
| a thread for each shard | 152, 158, 178 | 3.6 cores |
| shards that move | 161, 146, 186 | 3.1 cores; kept |
| a fourth shard, on the bulk thread's core (`ALL` in that commit) | 148, 136, 169 | Under `mixed` on two cores it also tripled the typical p99. |
| that, and streaming stores for small writes to mapped flash (`NT`) | 143, 137, 176 | no gain |

We had expected a quarter more from the fourth shard. It shares its core with the array client, but we did not trace why it gained nothing. Copying from the guest straight into the record was not built: it would save
one copy of data that is already in the cache.

One change helps a large index. A search of a chunk now starts where the block would be if blocks were spread evenly. These are nanoseconds for one update of the index alone, with 16 GB dirty on 21 disks, on a busy machine:

| the disks are dirty to | binary search | from a guess |
| --- | --- | --- |
| 1% | 633, 819, 651 | 686, 598, 673 |
| 10% | 1,092, 1,308, 1,313 | 694, 728, 581 |
| about 40% | 1,217, 1,141, 1,311 | 621, 526, 578 |

It takes no memory. A chunk whose blocks are bunched can need twice the probes. No whole host was timed with so much dirty.

## Attack

The audit's new `busy-threads` takes four disks on three shards from all that their guests can send to nothing, five times in each episode, and waits for every answer. Two rounds broke no promise,
and nor did one each of `hostile`, `loop-devices` and `files`. The audit cannot see whether a shard changed threads, and a lost wake-up that the next timer mends would pass it.

## On the merged code, threads on demand cost the tail

This is small writes' p99 in µs at 69df55dd, on a quiet machine with three hosts. Each column is one run of `bench --turns --no-drain --duration 3s`.

| workload and flash | build | 1 | 2 | 3 |
| --- | --- | ---: | ---: | ---: |
| `mixed`, polled | default | 2,276 | 2,127 | 886 |
| | `polling = "always"` | 893 | 573 | 372 |
| `mixed`, mapped | default | 1,192 | 2,383 | 471 |
| | de5f6da8 | 2,459 | 3,576 | 810 |
| `peak`, mapped | default | 231 | 249 | 219 |
| | de5f6da8 | 218 | 265 | 237 |

So the default is 1.5 to 2.1 times better than 0.3.0 under `mixed`, and level under `peak`. But it is 2.4 to 3.7 times worse than a thread for each shard that never sleeps. That setting changes two things, the shards' threads and the bulk
thread's sleep, and they have not been told apart. Turns may also be unfair to a rule that follows the load, since each build rests during the other's turn.

[mixed-traffic.md](mixed-traffic.md) tells those apart, and has the changes that closed most of the gap.
