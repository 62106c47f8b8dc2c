# A sleeping second link, a host with two cores, and a dead connection

[Link threads](link-threads.md) made three things worse than in 0.5.0. This file has what was traced and changed.

Figures are of plain builds on a virtual machine with 32 cores of an AMD EPYC, with three hosts and the polled drive. Runs took 2 to 3 s and skipped the drain. The variants were switches in one build.
**Its hypervisor held cores back for 15 to 124 s in each minute or less, except where a run is called calm.** So the others show cores and large differences, and say nothing of small writes' p99.

## Two cores

The guess was that the only link thread falls behind. A trace of `mixed` on a busy machine, with two hosts and mapped flash, bears that out. The slowest 1% of small writes waited 94% of their time for the link,
while their shard polled for half to two thirds of it. The link thread spent 30% of its time copying, and two of its three copies are of guests' data.

So the bulk queue now has two lines. Without a bulk thread, the link thread takes the sends, and the shard runs the other jobs between small requests. The link thread helps with those that have waited.

These are two runs of `mixed --cores 2 --turns`.

| p99 | small writes, ms | large writes, ms | large reads, ms |
| --- | --- | --- | --- |
| the link thread takes every job | 5.3, 6.0 | 100, 95 | 107, 96 |
| **the shard runs copies and checksums** | 7.5, 7.6 | 46, 43 | 23, 16 |
| and the link thread sleeps in place of polling | 5.6, 7.5 | 69, 56 | 27, 14 |
| or it helps only after 5 to 20 ms | 5.1, 6.1 | 62, 49 | 23, 14 |

These are four calm runs of each of the first two rows, whole and in turn.

| p99, ms | the link thread takes every job | the shard runs copies and checksums |
| --- | --- | --- |
| small writes | 33.3, 1.2, 1.6, 149.8 | 1.3, 1.5, 1.5, 1.9 |
| their typical p99 | 1.2, 1.0, 0.9, 1.6 | 1.3, 1.1, 1.5, 1.5 |
| large writes | 99, 37, 105, 177 | 17, 43, 22, 42 |
| large reads | 190, 31, 129, 410 | 5, 14, 13, 34 |

So no host fell behind. **Small writes' usual tail gained nothing, and may be a little longer. It is about four times the goal of 1.5 times the floor.**

Small writes also wait for the link thread's core. In a trace of the scheduler, the array client had 14% of it, in spells of up to 2.9 ms, and a worker of the control plane had it for up to 4.3 ms. Spells of over 300 µs were 6% of the time.
Giving those threads slices of 100 µs left the array client's spells at up to 1.5 to 2 ms, since that kernel ticks every 4 ms. The next design to try has the array client yield between its system calls, and the link thread yield even when it is busy.

## The second link thread

It took every renewal, and every record that came within 100 µs of the last, so it never slept. Now a shard counts its records and renewals at 25 µs each. Only a backlog of 800 µs starts the spreading, which lasts for 500 ms.
So a host with surges has the thread awake before the next one, and a host with only bursts leaves it asleep.

The first surge after a calm must not wait for two threads to wake. The shard sends a repeat of one record or renewal by the sleeping link, which wakes it at both ends, and uses that link from 200 µs later.
An empty chunk would have done the same with a new kind of hand-off. The repeat's own gain was not timed.

| | always spread | only after a surge |
| --- | --- | --- |
| `peak`, cores | 3.00, 3.02, 2.95 | 2.15, 2.57, 2.89 |
| calm, `--rate 167`: cores; small writes' p99 in µs | 2.63; 301 | 2.11; 141 |
| calm, `mixed`: cores; small writes' p99 | 4.00; 435 | 3.99; 335 |
| `mixed`, small writes' p99 in ms | 329, 1.5 | 72, 24 |

In both columns the second thread polls for 20 ms, and not for 1 s as it did when a quiet host burnt 3.1 cores. A stall of the machine ends in a surge, which probably explains the higher figures under `peak`.
The goal of 2 cores cannot be met while a shard and a link thread poll and the array client needs a tenth. Nor can 0.5.0's 1.1.

## A dead connection

With two link threads, a peer still answered on one connection while a record's repeats all took the other, until TCP gave that up after 2 s.

| option | outcome |
| --- | --- |
| The protocol marks repeats, and those change link | Not built. Each new write would first try the dead link, and renewals, calls and answers would need marks too. |
| A link counts as dead when the peer does not answer on it | Not built. Slow flash looks the same, and an answer may take another link. |
| **A link thread asks the kernel what the peer's TCP has acknowledged** | Built. It asks every 100 ms, and only about connections that it has written to since it last received. A shard looks through a list that is usually empty. |

With each connection between two hosts black-holed in turn, the slowest of 1,357 writes took 0.30 s, where it had taken over 2 s. With one link thread it took 0.36 s. That is one run.

## Not mended

**One disk's large writes.** These are MB/s in two runs with two hosts, which decide nothing, so nothing was changed.

| as it is | link threads help at once | and the shard too |
| --- | --- | --- |
| 1,631, 1,522 | 696, 1,799 | 1,147, 1,331 |

In a profile with two cores a host, the largest parts of the link threads' time were copies, the kernel's zeroing of new pages for TCP, wakes, and then the cipher.
Telling the C library not to use `rep movsb`, or to pass the cache, did not change the copies' time.

**NBD.** In the less disturbed of two traces of `mixed`, the daemon saw a p99 of 2.1 ms and the client 4.1. The slowest 1% waited 1.7 ms of their 2.9 before their shard had submitted them, and it was serving small requests for 63% of their time.
So about half of the wait is the shard's turns, and half is in the socket or the client. Giving the sends to another thread [has been tried](nbd-and-other-requests.md#three-designs), though not with link threads.
