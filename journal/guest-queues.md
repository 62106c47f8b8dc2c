# Taking requests from guests: what they cost, who passes whom, and where overload waits

In 0.2.0 a front end served each connection strictly in order, and let it put 40 MiB into the daemon. So a 4 KiB write waited
for the 1 MiB write ahead of it to be copied, throttled writes or misses could keep a cached read in its ring, and a host that was
offered more than its limit did less than its limit.

Every figure here comes from a 32-core machine with a load average of 80 to 190. Costs are medians, and tails were not measured.

## The cost of a request

One thread made the front ends' calls itself, with ten guests of two rings each, and timed them 1,500 times. The guest's memory
was in that core's cache, so a real guest adds a few cache misses to each request. Each time includes about 30 ns for the clock.
Two alternating runs:

| ns | before | after |
| --- | ---: | ---: |
| `poll` of 20 idle rings | 594, 598 | 125, 123 |
| `flush` with no answers | 287, 288 | under 1 |
| `poll` that finds one 4 KiB write | 1,022, 1,072 | 551, 571 |
| its `answer` and `flush` | 421, 440 | 110, 110 |
| the same with an interrupt | 1,112, 1,131 | 771, 781 |
| eight 4 KiB writes, in and out | 4,506, 4,478 | 3,145, 3,084 |
| eight 4 KiB reads, in and out | 4,277, 4,207 | 3,446, 2,634 |

The ring is now our own code, in place of `virtio-queue`'s, and an access within one region of guest memory goes through a pointer.
The device's mutex is taken only for a control message. `a_request_allocates_nothing` counts allocations.

Two things that seemed worth doing were not built.

- **Cached pointers to each ring.** They would have to be renewed whenever the VMM changes the memory map, and a mistake there is a
  use after free. In a profile of the idle check, half of the samples were on the load of the guest's index, which a cached pointer
  would still make.
- **Room for a record's header before a write's data**, to save the second copy. That copy takes 52 to 60 ns for 4 KiB that is in the
  cache, and the protocol would need a mutable buffer in a request that it also keeps for retries.

## The buffer pool

| design | why not, or why |
| --- | --- |
| slices carved from large chunks | One slice that lives long pins a whole chunk, and each buffer is memory that was last used a chunk ago. |
| `Bytes::from_owner`, with a guard that returns the buffer | It allocates for each buffer, and a drop on another thread needs a queue. |
| **one allocation a buffer, of which the pool keeps an empty handle** | The reference count says when it is free, whichever thread dropped it. It needs no unsafe code. |

Only the last was built. Taking, freezing and dropping a buffer costs 67 ns. A pool tracks at most 8 MiB of each of its 11 sizes.

## Small requests pass large ones

Over vhost-user, descriptors are read as soon as they are offered, and sorted into four classes: small or large, read or write.
Data stays in the guest until its class has room. Large requests are copied only by `step`, 32 KiB at a time.

Reading ahead has a price when a VM stops for its migration, because a ring may be reported stopped only when nothing taken from it is
unfinished. Finishing a ring full of throttled 1 MiB writes could take seconds. But the available ring already holds exactly the
unfinished requests, so those that were never begun are put back, and the next back end takes them.

Over NBD, a write that is left in the socket would block every read behind it. So writes are read while there is memory, and wait in
the front end. A small reply passes large ones that have not been begun. Structured replies could also interrupt one, and were not built.

## Overload

A disk has at most 32 small writes and about 2 MiB of large ones at the host, and a poll stops after about 32 requests. These sizes
come from Little's law, and no others were tried.

Reads have no such window. The front end cannot tell a hit from a miss, so misses would fill any window that is small enough to
matter. Letting a read leave the window after a millisecond was considered, and would still make hits wait for that long. Reads are
therefore bounded only by memory: a cached read waits behind 1,024 small misses, or a large one behind 40 MiB of large misses.

`tandem-lab bench overload`, with one core a host and runs of 2 s, gives the share of its closed-loop limit that a host achieves when
offered twice as much:

| | every run |
| --- | --- |
| before | 0.73, 0.64, 0.89 |
| after | 0.73, 1.00, 1.01, 0.99, 0.93, and 1.43 in a run whose generator was starved of its core |

The limit itself varied from 123,000 to 198,000 between runs of one build, and the two builds differ in the rest of the data path too.
So this suggests that the goal of 0.9 is met, and a quiet machine must confirm it.
