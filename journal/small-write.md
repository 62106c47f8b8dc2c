# What one small write costs

## The problem

Under `peak`, a small write's median was about twice the floor's, and one thread could not hold 200 µs at p99 ([polling-cores.md](polling-cores.md)). We knew the total, but not its parts.

## The account

A trial build read the processor's time stamp counter after each of some forty steps, on every data thread, and a script joined the owner's and the mirror's stamps by the record's position.
Both are in the commit "Stamp every step of a small write", which the next one reverts. The trials 7 and 8 below, and their reverts, come just before it.
The figures are from a quiet virtual machine with 32 Zen 3 cores, at 79b7c094: three hosts with one shard each, the polled drive, and 50,000 writes. Stamping adds 10 to 20 µs to the median. The virtual machine has no counters for cache misses.

| µs from the stage before | quickest tenth | median | from p98 to p99.5 | median on a quiet host with three shards |
| --- | ---: | ---: | ---: | ---: |
| the owner begins to send | 6.8 | 10.8 | 28 | 23.1 |
| the mirror begins to receive | 8.6 | 14.9 | 74 | 17.8 |
| its flash has the record | 6.6 | 14.8 | 45 | 18.4 |
| it sees that the record is durable | 19.7 | 22.4 | 55 | 23.0 |
| it begins to send | 0.9 | 1.8 | 9 | 3.7 |
| the owner begins to receive | 6.9 | 12.3 | 65 | 15.3 |
| the guest has its answer | 5.1 | 8.6 | 22 | 13.6 |

This is the processor time for one write, on both hosts together:

| | times for each write | µs under `peak` | µs at the highest rate |
| --- | ---: | ---: | ---: |
| `send` | 1.9 | 18.3 | 3.0 |
| `recv` | 1.8 | 6.2 | 1.1 |
| `epoll_wait`, in turns that found work | 4.5 | 3.8 | 0.3 |
| looking at empty rings, in those turns | 3.6 | 3.4 | 0.1 |
| taking the request from the guest, and answering it | 1 | 4.6 | 1.9 |
| encrypting and decrypting | 3.9 | 4.4 | 3.0 |
| framing and unframing, with a copy each | 3.9 | 3.7 | 1.8 |
| building and verifying the record | 2 | 3.0 | 2.8 |
| starting and finishing flash writes | 2 | 1.7 | 1.0 |
| the index | 1 | 1.1 | 0.4 |
| the rest of the protocol, and routing its actions | | 8.4 | 2.4 |
| waking the array client's thread | 0.13 | 1.9 | 0.1 |
| destage, the scrub and fills | | 4.3 | 0.2 |

An empty turn took 1.5 µs with one shard and 3.8 with three, stamps included. A small write starts no task, and data threads took one page fault in 400 writes.

Three things follow.

- **The slowest writes met other small writes.** Nearly all of their time went to the steps above, for the other writes of a burst. Waking the array client took 4 µs of their 300, and no timer or step of destage took more.
- **The work is cache misses.** The protocol takes 1.7 µs for a write in a test that does nothing else, and 12 here. On a quiet host every step takes twice as long again, the kernel's too.
- **TCP is nearly half,** and does not depend on the message's size.

## How a thread learns of a message

We had expected much from replacing epoll. A C program sent 4,700 bytes over loopback every 100 µs. These are medians in µs, from the start of the send, on a busy machine with Zen 5 cores.

| the receiver polls | the send returns | the receiver has the bytes | one empty look |
| --- | ---: | ---: | ---: |
| `recv` | 6.8 | 8.0 | 0.34 |
| **`epoll_wait`** | 7.1 | 8.6 | 0.16 |
| `poll` | 7.5 | 8.6 | 0.33 |
| io_uring's completions, for a multishot receive | 7.1 | 9.8 | 0.01 |

So epoll stays. With 90 bytes the figures were 0.7 to 1.3 µs lower, and with 3 ms between messages epoll's 8.6 became 13.2.

## The order of the work

A queueing model of three hosts, with the costs above and `peak`'s arrivals, ranked the designs before any was built. These are its p50 and p99 on the busiest host, for one simulated second.

| | one shard | three shards on one thread |
| --- | --- | --- |
| as it was | 87, 294 | 90, 327 |
| flash writes start before sends | 85, 297 | 89, 326 |
| and a turn's acknowledgements and records share their sends | 85, 290 | 89, 321 |
| one send in a turn | 84, 286 | 93, 340 |
| a busy thread holds its sends back for up to 15 µs | 89, 283 | 104, 336 |
| or for up to 40 µs | 90, 299 | 108, 349 |
| as it was, with an empty turn of 1 µs | | 83, 306 |
| with short turns, and a third less work outside the kernel | 68, 175 | 68, 190 |

A burst's writes are 30 µs apart, which is too far for them to share a send and too close for the thread to finish each. So no order helps much, and every microsecond of work that is saved counts several times at p99.

## The changes

1. **Fewer clock reads.** A visit to a shard that finds nothing no longer reads the clock, and a thread with its own core yields it every 200 µs instead of every 20. The clock had 11% of a polling thread's samples.
2. **One list of rings.** A turn compares each ring's available index with its last value, and visits only the connections where that has moved (`frontends/lookout.rs`). Visiting them all had 20% of the samples.
3. **A drive's io_uring leaves the epoll while its thread polls** (`flash/device/wake.rs`). Each completion had also been an event to collect. The first version forgot the thread that watches a drive, which could then wait 100 ms for each read.
4. **The pool reuses the buffer that it lent last.** Destage holds buffers of the same size for milliseconds, and a write's buffer was found free only behind those.
5. **A mirror's flash writes start before the turn's sends,** and acknowledgements leave with the turn's new records.
6. **The heap's reserve may have huge pages.** [tail.md](tail.md) had turned them off, because a first touch stalls for milliseconds. They are now turned off once the reserve has been touched. That costs about 4 MB.

On the quiet machine, with default settings and three hosts, all six and the two trials numbered 7 and 8 below gave this together. The floor took 48 and 108 µs. These builds had no link-time optimization.

| | before | after |
| --- | --- | --- |
| `peak` in turns, p50 | 96, 98, 85 | 90, 95, 80 |
| its p99 | 281, 274, 240 | 255, 243, 232 |
| its cores | 2.7, 2.7, 2.5 | 2.8, 2.9, 2.4 |
| a fiftieth of the peak in whole runs, p50 | 147, 124, 111 | 132, 106, 111 |
| its p99 | 422, 302, 281 | 409, 216, 252 |

An empty turn of three shards took 1.9 µs instead of 3.8, on two different machines of the same kind.

## Each change by itself

Four more were built:

7. A request's buffers are prefetched as its descriptors are read.
8. A 4 KiB record is encrypted where it is, as a TLS record of its own, which saves a copy.
9. **Records use ring's cipher on processors with vector AES but no AVX-512** (`tls/src/records/cipher.rs`). On a Zen 5 core, 4,700 bytes took AWS-LC 0.42 µs, or 1.27 with AVX-512 hidden from it. They took ring 0.61 to 0.66.
   So neither library is best everywhere. The cost is a second library to build and to trust.
10. A shard asks a sibling to send from two waiting requests on, instead of four.

The last design was the compiler's: a build of 9 with profile-guided optimization, trained on `peak`.

Each build has all the changes before it. Groups of four took turns of 0.1 s for 2 s each, in three runs on the quiet machine, without link-time optimization. The floor took 40 and 94 µs. Compare rows only within a group, and figures only at the same place in their cells.

| `peak` | p50 | p99 | a typical turn's p99 |
| --- | --- | --- | --- |
| *One shard, on 1.18 cores:* none | 108, 108, 122 | 389, 370, 464 | 325, 337, 412 |
| 1, the clock | 106, 109, 121 | 425, 409, 478 | 344, 335, 402 |
| 2, the list of rings | 103, 101, 113 | 487, 357, 456 | 336, 321, 370 |
| 3, the epoll | 102, 101, 110 | 350, 348, 456 | 294, 306, 400 |
| *One shard:* 3 | 125, 116, 99 | 437, 435, 329 | 392, 396, 309 |
| 4, the pool | 105, 115, 98 | 432, 417, 356 | 324, 403, 300 |
| 5, the order | 105, 113, 96 | 362, 412, 354 | 299, 364, 272 |
| 6, huge pages | 117, 108, 98 | 425, 388, 340 | 344, 342, 261 |
| *One shard:* 6 | 98, 108, 93 | 358, 385, 340 | 288, 348, 282 |
| 7 and 8 | 98, 114, 94 | 325, 402, 366 | 272, 384, 286 |
| 9, the cipher | 93, 101, 87 | 340, 344, 301 | 268, 289, 251 |
| 9, profile-guided | 96, 109, 91 | 380, 408, 286 | 279, 341, 254 |
| *Three shards, on 2.4 to 3.0 cores:* 6 | 91, 81, 78 | 297, 229, 222 | 263, 213, 206 |
| 9 | 87, 78, 77 | 310, 225, 213 | 244, 215, 208 |
| 10, earlier relief | 83, 79, 79 | 250, 208, 212 | 224, 202, 212 |
| 9, profile-guided | 87, 79, 79 | 252, 215, 215 | 233, 199, 201 |

Two hosts on mapped flash each reached 142, 154 and 146 thousand writes a second with 6, and 150, 151 and 161 with 9.

Changes 2 and 9 lowered p50 in every run, and 5 lowered p99. The gains of 1, 3, 4 and 6 are within the noise, and 1's p99 was higher in all three runs. Those four stay because each removes work that a profile shows.
Changes 7 and 8 gained nothing and were reverted, so 9 was timed with one copy fewer than it now makes. The profile-guided build gained nothing, which we had not expected: the misses seem to be on data, and in the kernel.
Change 10 may be a small gain here. It was made separately, with the work on [mixed traffic](mixed-traffic.md).

Their costs to reads, large writes and repair were not timed.

## What is left

The goals are still missed. `peak` takes 208 to 250 µs on 2.6 to 2.8 cores, or 301 to 344 on 1.18. Its bursts bring a write every 30 µs, and each takes the owner's thread nearly that long, of which 13 µs are TCP.
The floor has no bursts, and only 4 KiB writes.

For 500,000 writes a second, three threads have 6 µs for a write in both roles. On the quiet machine the kernel alone takes 4.4 at the highest rate, and the faster cipher about 1.5, before any copy or checksum.

## Measured, and not built

- **Huge pages for the program's code.** A preloaded library moved the code into them. On a busy machine, in two runs in turns, p50 was 69.8 and 70.8 without any, 69.0 and 67.2 with the heap in them, and 69.2 and 69.4 with the code too.
- **Datagrams.** The floor's median was 40, 46 and 45 µs over UDP, against 61, 63 and 63 over TCP, on a busy machine. That is more than all the changes above. But it would replace TLS with a protocol of our own, and need its own handling of loss, congestion and small packets.
  Loopback also overstates it, because there the sender runs the receiver's half of TCP.
- **Not waking the array client.** It would have to poll or use a timer instead. Polling costs cores, and a timer would delay misses and disturb the latencies from which the array's window is sized. The gain would be about 4 µs of the slowest writes' 300.
- **Building the record in the front end's buffer.** All of a write's copies outside the kernel take 2.7 µs on both hosts, including the one from the guest, which must stay. The one that this would save has its source in the cache.
