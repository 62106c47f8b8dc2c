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

All figures are from a virtual machine of 32 cores that ran nothing else: three hosts, the polled drive, and variants that took turns of 0.1 s within each of three runs. They are small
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
