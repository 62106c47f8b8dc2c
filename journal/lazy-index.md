# A disk serves while its index loads

## The problem

A takeover opened its epoch only once it had replayed every summary of the adopted log ([index-load.md](index-load.md)). So a guest's
first write waited for work that grows with the dirty data, although a mirrored write needs nothing from the old index. The goals for
400 GB dirty were a first write in 1.5 s and a first read in 5 s after a fail-over, and in 4 s and 5 s after a restart.

The danger is that the index says "current on the array" by saying nothing. It was read directly in some two dozen places, and each would
have taken a range that had not loaded for a clean one.

## The options

| | a read waits for | its price | |
| --- | --- | --- | --- |
| **Build the old index apart, and copy the new epoch's changes over it** | the whole load, unless the new epoch wrote its range | one extra state, and a set of written ranges | built |
| Load the newest records first, under the live index | the part of the log back to its record; all of it if the range is clean | a merge for each slab of log, and tombstones for invalidations | not built |
| Sort each region of the disk when a read first needs it | every summary, and one region's sort | a state for each region | not built |
| Sort on other cores | every summary | jobs small enough not to hold up large requests | not built |
| Have holders keep an index by address | one look-up | a new format on flash | not built |

Only the first was measured. Summaries are in log order, so only the last of them can show that a range is clean. A guest that was failed
over boots, and most of what it reads is clean, so loading newest first would improve a benchmark that reads dirty blocks and would do
little for the guest. The third and fourth shorten only the sort. Only the last makes a read's wait independent of the dirty data.

## How it works

`owner/log/index.rs` keeps the index private. A look-up of a range, and a request for the whole index, can each answer `NotLoaded`. While the
index loads, it knows exactly the ranges that the new epoch has written, zeroed or invalidated. A read waits until its range is known,
and fills come only from reads, so no fill needs a rule of its own. Sweeps do not start, and that holds the watermark, drains and detaches.

The load starts before the old owner's leases are waited out, so a small log has loaded by the time that the epoch opens. When the adopted
log's index is built, every new change goes to both indexes, while a cursor copies the earlier changes in address order. So the merge ends
however fast the guest writes.

The takeover that has no room for its tail still loads first, because it must destage before it opens.

## Results

`make full-size`: a restart with 100 million dirty 4 KiB records on 21 disks, three shards, and summaries read at 3 GB/s at most. The times
are the last disk's, in seconds from the start. The host has no peers, so its write goes through to the array. In the runs marked *,
other programs used the same cores.

| | flash read | first write | first read |
| --- | ---: | ---: | ---: |
| before | 2.55 | 5.79 | 5.77 |
| before * | 4.69, 4.95 | 9.71, 8.24 | 9.70, 8.22 |
| after | 2.59, 2.61 | 3.31, 3.32 | 5.72, 5.76 |
| after * | 4.99 | 5.68 | 8.23 |

The first write meets its goal of 4 s, and **the first read misses its goal of 5 s**. A holder that takes a disk over has already read its
flash. Without that part, the first write takes 0.7 s and the first read 3.1 s. A fail-over of 400 GB whose summaries come over the
network was not measured: each disk asks for one segment's summary at a time, which is 5,000 round trips.

`tandem-lab bench host-failover --cores 2 --small-records --duration 3s --no-drain`: ten disks on real processes, with the survivors at
their peak, on ten cores of a busy machine. Each figure is from one run, which is too few to compare the tails.

| | dirty | first write and first read (s) | survivors' p99 during repair (µs) |
| --- | ---: | ---: | ---: |
| before | 2.2 GiB | 0.87 | 529 |
| after | 2.2 GiB | 0.86 | 420 |
| before | 9.5 GiB | 1.26 | 496 |
| after | 9.5 GiB | 0.87 | 721 |

## What the simulator found

Its logs load in microseconds, so half of its hosts now pause before each batch of summaries, and a quarter of its runs disturb a takeover
during the load. Without each of the four new rules, 41, 3, 65 and 53 of 300 seeds fail.

**One defect was in the new code** (one seed in 10,000). A takeover copied its tail to the array journal, the tail's only holder was then
wiped, and reads waited for ever. The load knew only the records that the journal had held *before* the takeover wrote to it. It now reads
the journal when no holder gives a summary.

In 30,000 seeds after that fix, one failed, from an older defect. A stall had put every segment of a small flash into one shard's
quarantine. That shard tested none until the whole flash worked, and the other shards needed a segment to end their probation.

## What a second reading found

`--accept-loss` opened the epoch before the summaries had been read, and the acceptance ended with the command. Damage that a holder found
afterwards left the disk lost again, with every read of older data waiting, although the command had succeeded. Such a takeover now loads first.

The slow loads have not made faults rarer. The same 2,703 seeds injected 56,380 faults without pauses and disturbed loads, and 56,895 with them.

## What is left

- Reads of older data waited for the whole index, until [outlines.md](outlines.md).
- A loss that is found during the load makes all such reads wait until the operator accepts it, and not only reads of the lost records.
- The memory of an index that was being built, or that a migration's source kept, [did not count](bugs/memory-that-nobody-counts.md) towards the budget.

## While the index loads

This is how 0.6.0 behaves, in more detail than [architecture.md](../docs/architecture.md) needs.

The epoch opens without waiting for the index (`owner/log/load.rs`), so the first write's wait does not grow with the dirty data. Holders send the log's
**outline**, which is eight bytes a record, in spans that are asked for several at a time. The owner divides the records among regions of 4 GiB of the disk, and then sorts
each region, first those that reads wait for. Until the load ends, the index knows only the ranges that the new epoch has written and that reads have asked for, and answers
"not loaded" for the rest (`owner/log/index.rs`).

| during the load | |
| --- | --- |
| mirrored writes, repair, a clean shutdown | go on as usual |
| a read | is served if the new epoch has written all of its range, and otherwise waits for the outline and for its own region |
| a write-through | logs an invalidation record, unless the index knows that its range needs none |
| sweeps, and so the watermark, drains and detaches | wait |
| a migration | is prepared and handed over as usual, and its destination loads the index again |
| `dirty_bytes` | is null |

A summary is never skipped. If no holder gives one, reads wait, and `status` says for whom, or that the data is lost. A takeover
under `--accept-loss` loads the index before it opens, so that the acceptance covers the damage that only the summaries show. For the same reason, one that gives up
records first reads all that are short of copies.

When a disk's host is silent towards both etcd and every live member of its write set, a holder becomes **caretaker** (`disk/caretaker.rs`), to
repair and drain it. The attachment stays, so a VM whose host returns has only waited. Other hosts leave the first claim to the live members of the write set, which may still hear the owner. If no holder is left, a neighbour of the absent host steps in. On each shard it runs at most 32 takeovers at a time that could
finish, and 8 that must wait, so that the first hosts to boot after a power cut do not claim the whole fleet's.
