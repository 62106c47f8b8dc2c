# Cold disks must not hold up the array

## The problem

A takeover drops all clean data. Ten disks at their usual load then ask for 4,000 reads a second, and a host's share of the array is 625. Each disk
could have 64 operations at the array, so the queue formed there, in front of every other disk's misses. And each miss fetched only what it lacked, although the
array charges as much for 64 KiB.

## What a miss fetches

All four were built (12ade4c, with the setting `miss_fetch`), and played on real processes with `tandem-lab bench replay`, once each. The traces are public
samples: two hours of one VM from CloudPhysics (in libCacheSim), and a web search engine and TPC-C (in MQSim). TPC-C's addresses were packed in stretches of 4 MiB, to fit in memory.

| array operations, and reads that missed | a VM | web search | TPC-C |
| --- | ---: | ---: | ---: |
| what the read lacks | 5,135 and 5,108 | 24,797 and 24,778 | 4,380 and 4,376 |
| each aligned 64 KiB that it touches | 5,330 and 4,502 | 15,409 and 15,631 | 4,920 and 4,372 |
| **onwards, to the end of its last operation** | 4,652 and 4,658 | 13,200 and 14,036 | 4,368 and 4,368 |
| the same, but 256 KiB if it follows another read | 5,109 and 2,659 | 13,335 and 14,010 | 4,371 and 4,368 |

Going onwards never costs an operation, and took the fewest on every trace. Aligning costs one whenever a read straddles a boundary. Reading further ahead cut the VM's
time in reads from 26 s to 17 s, for a tenth more operations. It lost because operations are what a cold start is short of.

TPC-C shows the price: it cached 354 MB where it had cached 96, for nothing. So the extra data goes into the scans' part of the cache, and
`fetch_ahead` turns it off. A miss that waits for another's fetch counts as a miss, so the misses can outnumber the operations.

## Where the queue is

The queue now forms on the host. A disk that misses often needs a permit from its shard's window, which follows the array's latency. A disk that misses
seldom goes straight to the array. Putting it first in the host's queue would not do, since it would still wait for a whole read to end.

These are the survivors' own misses in `tandem-lab bench cold-start`, where the bare array's p99 is 4.4 ms. The first row is from a quiet machine at the full
load, with three other ways of fetching. The others are at a quarter or half of the load, on ten cores.

| the window | p99, ms | runs |
| --- | ---: | ---: |
| latency may rise by 15%, and a disk may make 4 misses at once without a permit | 37 to 75 | 3 |
| 16 at once, and only single operations | 11 | 1 |
| the same, and the window may fall to a half | 13 | 1 |
| latency may rise by 5% | 9 | 1 |
| **it may rise to the array's own mean and standard deviation** | 8 to 25 | 6 |
| the same, and a slow read counts four times | 9 to 10 | 3 |

The first row was a wrong guess. The busiest of a survivor's disks makes 33 misses a second, half of the limit, and four at once seemed plenty. But when it
once ran over, its next misses queued behind that one, and it stayed among the cold disks.

The last row left the array 53 to 69% busy instead of about 80%, and gave the cold disks a third less. Its tail was much the same, so on those ten cores the
tail is probably not the array's queue.

The simulator found another defect. A host that learns the array's latency while its own cold disks arrive takes the queue for normal, and a neighbour's miss took 22 ms. So a
disk starts with no burst, and the window stays at one until the first 32 reads have been timed.

## What is left

- The survivors' p99 was 2.4 times the bare array's on ten shared cores, against a goal of 2, and the final window was not measured on a quiet machine. Two
  runs had misses of 47 and 93 ms, whose cause is not known.
- A host that starts while *other* hosts keep a queue still learns too high a baseline, until it sees better.
- The baseline is forgotten after 10 to 20 minutes, so that an array which has become slower is used fully again. Hours of saturation can ratchet it up.
- Nothing was measured on an array whose latency is as uneven as that of real disks.
