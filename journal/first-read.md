# The first read after a fail-over

## The problem

A read after a takeover waits until every summary of its disk has been replayed ([outlines.md](outlines.md)). The goal is 1 s for 400 GB of 4 KiB records, which two hosts take over. A million hedges may at most double that.

The benchmark had hidden both costs. It gave each host three shards where four cores give one, killed the owner while the survivors still read their flash, and kept each log on one mirror.
It also had huge pages, which a daemon turns off after its start. With all that mended, the first read took 7 to 8 s. On real processes [each hedge added 0.2 ms](bugs/hedges-hold-reads-after-a-failover.md).

## The limit

Each host has 49 million records in 54,000 summaries.

| for each host | takes |
| --- | --- |
| the proof of death, and sealing | 0.28 s |
| 440 MB of summaries from flash, at 3 GB/s | 0.15 s |
| 200 MB of outlines from the other host, at 10 Gbit/s | 0.16 s |
| touching 200 MB of new memory in small pages, measured by itself | 0.05 s of one core |

The last three overlap, so the limit is about 0.45 s.

## What each change gained

These are seconds to the first read, without hedges. The machine was an AMD EPYC virtual machine with a load of 55 to 145 on its 32 cores, and **the threads of both hosts shared three cores**.
The runs had real-time priority, because builds otherwise took two thirds of those cores. The rows are not from runs in turn, and one build ranged from 1.2 to 1.7 s with the machine's load.
All but the first row ran the scenario's own source in a small program that builds faster.

| change, on top of those above it | first read | processor time that it saved, for both hosts |
| --- | --- | --- |
| none | 6.9, 7.0, 7.9 | |
| A holder walks its summaries in a job, and answers for a whole span. | 5.6 | 0.2 s, and 0.3 s leaves the shards |
| The replay and the sort run as jobs. A block waits in 4 bytes instead of 9, in a vector of regions instead of a hash table. | 2.1 | The replay fell from 3.5 s to 1.7 s, and left the shards. |
| Records of one whole block have a loop of their own. | 1.2, 1.3, 1.5, 1.7 | The replay fell from 1.7 s to 0.65 s. |
| A holder adds up lengths, and leaves the other checks of a word to the owner. | 1.2, 1.3, 1.4 | 0.1 s |

The parts of the third row were built together, so their gains in seconds are not known apart. With the last row, the benchmark's made-up drive and its copies of bulk messages also left the shard's thread.
The first row includes some time for a geometry that the benchmark worked out again at each read.

A restart reads its own flash in the same way. Its first read followed its first write by 5.5 s before, and by 0.7 s now.

## Hedges

| option | |
| --- | --- |
| One request for each run, many at a time, and a cache of summaries at the holder | Not built. A million requests cost the shards some seconds. |
| A new message, in a new wire version | Not built. It would help only once both hosts have the new release, as the next option does. |
| **The old request, with a bit in its range that no log reaches** | Release 0.6.0 takes it for a long range, and answers as before. |
| Always add the later runs, behind a word at which an old owner stops | Not built. An old owner would make the holder read 32 summaries for each run instead of one. |

| with a million hedges | first write | first read | without hedges |
| --- | --- | --- | --- |
| Outlines are merged. | | no end in 120 s | |
| The replica map no longer costs time for each run, and the verdict sorts and joins the inventories. With all the changes above. | 0.59 | 2.2 | 1.2, 1.4 |
| A holder lists its runs without a tree. | 0.45, 0.45, 0.43 | 2.1, 2.0, 2.1 | 1.5, 1.5, 1.6 |
| The same, later and in `tandem-lab` itself. | 0.46, 0.40, 0.39 | 2.00, 1.63, 1.59 | 1.22, 1.18, 1.15 |

The last two rows' runs were in turn with those without hedges, and take 1.3 to 1.6 times as long. In the first row the shards spent their time in the sets of ranges that repair built.

## Wrong guesses

- We expected new memory to be most of the cost. It was about a sixth of the first profile. The replay ran some 140 instructions for a record, on cores whose other halves were busy.
- The profile then showed stalls at stores to the stack, and we took them for cache misses that blocked the queue of stores. A try at keeping the loop's state in local variables left 17 ns a record. Running fewer instructions gave 6.
- We took the faults and copies on the shards for the load's. Much of that was the benchmark's drive, which kept what repair wrote.

## What stands in the way

The three cores are full: until the first read, both hosts together use 2.7 to 3.5 s of processor time, including repair and the made-up drive. **The goal has not been measured with four cores for each host.**
Each shard uses 0.55 to 0.6 s, and each of its three other threads about 0.3 s. So the first read should come at about 0.85 s there, and at 1.25 s with a million hedges. A real shard must also submit 54,000 reads.

A third of the shard's time is the checksum and the decoding of summaries, which could move into the holder's job. That needs a second path for summaries that are long, damaged or stale, and was not built.

Regions that reads wait for are sorted first, but disks have no order among themselves. Every guest of the benchmark waits, so no order would change its figure. Sorting for disks that had finished took 4% of the time before the last first read.

One disk's replay is one job after another, so a single disk with all 400 GB gets one thread. Parts of blocks and trims still go through a tree of ranges, and are many times slower than whole blocks.

A job is 16 steps of about 1,024 blocks, which is about 0.1 ms at the measured rate. What that does to small writes' tail beside a load has not been measured.
