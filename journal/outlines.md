# A read waits only for its part of the index

## The problem

Writes no longer waited for the index ([lazy-index.md](lazy-index.md)), but reads and migrations did. With 400 GB dirty in 4 KiB records, a restart
served its first read after 5.7 s, against a goal of 5. A fail-over had not been measured: each disk asked for one segment's summary at a time, which
is 5,000 round trips, and every record crossed the link as five integers. A migration was prepared only when the source had loaded its index and the
destination had copied all of it.

## After a takeover

| | a read waits for | its price | |
| --- | --- | --- | --- |
| Load and sort everything (last at 365b0d5) | every summary, one at a time, and the whole sort | | built |
| **Send the summaries' own words, several spans at a time, and sort first the regions that reads want** | eight bytes a record, and one region's sort | a set of wanted ranges | built |
| Have each holder search its summaries for each read | the same bytes from flash, for every read | | not built |
| Keep a filter for each segment in the holder's RAM | 5,000 probes, and the summaries of the false matches | RAM for each block on every mirror | not built |
| Have holders keep an index by address on flash | one look-up for each holder, and the unsorted end of the log | a second durable structure, written all the time, which scrub, repair and freeing must know | not built |

Summaries are in log order, so nothing short of all of them can show that a range is clean. Only the last option avoids reading them all, and so only it has
a wait that does not grow. **The chosen one still grows, by about 2 ms for each GB** on two survivors. But it starts before the old owner's leases
are waited out, which takes 0.5 s whatever is dirty, and 400 GB is only 800 MB of words. So the first read follows the first write by a third of a second at the
size that the design is for, and nothing new is on flash.

A range that a read waits for is *revealed*: the load copies what the adopted index has there into the live one, wherever the new epoch has not written, and the
range counts as known from then on. No look-up consults two indexes, and the merge at the end is unchanged.

These are seconds, as the median of three runs of `tandem-lab bench full-size-failover` and `full-size-restart`. The earlier figures are from another machine.

| 400 GB dirty | first write | first read | every index has loaded |
| --- | ---: | ---: | ---: |
| a restart, before | 3.3 | 5.7 | 5.7 |
| a restart | 3.06 | 3.87 | 4.31 |
| a fail-over to two hosts | 0.78 | 1.12 | 1.45 |
| to eight hosts, one run | 0.79 | 0.80 | 0.80 |

The first build was no faster than the old code. It walked the words through a chain of iterator adapters, which took most of the
profile's samples in a build without link-time optimisation. We had expected round trips and the sort to be all of the cost.

## In a migration

| if the guest arrives before the index is copied | the guest waits for | cached clean data |
| --- | --- | --- |
| Do not let it: the preparation returns only after the copy (last at 365b0d5) | nothing, but the operator waits for a time that grows with the cache | kept |
| Finish the copy while the guest is stopped | the rest of the copy | kept |
| Drop the copy, and load from the summaries | its reads wait as after a takeover | lost |
| **Hand over at once, and copy the rest afterwards** | one more round trip, for a read of a range that has not come | kept |

The last is what a hypervisor calls post-copy, and it uses the same revealing as a takeover's load. The source keeps its last index, which no longer changes, until it has not
been asked for 10 s. The third option is its fallback, for a source that dies or was itself still loading. A handover is now always one round trip.

In the simulator the pages of an index are short and slow on half of the hosts, so that random runs hand over early. Without the rule that what was not sent is unknown,
they read stale data.

The goal of 10 ms for ten disks at once is still missed under `mixed` ([benchmarks.md](../docs/benchmarks.md#fail-over-repair-and-migration)). The source stops in 0.1 to 1 ms. The swap
in etcd took 2 to 8 ms, and 1 to 2 ms once etcd had cores of its own and the thread that talks to it was woken ahead of the bulk thread (one run each). Starting a vhost ring
still takes up to 31 ms, and we do not know why. In one trace the source's shard was also descheduled for 5 ms during the move.

## What is left

- A holder that is silent during the load still makes every read of older data wait, and not only reads of its records. Only that holder knows which blocks its records are of, so no read of the array or of an earlier record can be answered.
  Blocks that later records cover could be, if the load went on past the gap. `still_open_a_silent_holder…` in `lab/sim/tests/index_load.rs` shows the wait.
- The figures are for aligned 4 KiB writes all over each disk. Parts of blocks sort more slowly, and a disk whose writes all fall in one region of 4 GiB gains nothing from the order of sorting.
- The index that a source keeps after a handover does not count towards its budget.
