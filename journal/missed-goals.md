# The goals for speed that 0.4.0 misses

All fourteen are missed. The runs are of `tandem-lab bench-goals -- --no-drain --duration 2500ms` at b056af98, on a virtual machine with 32 Zen 3 cores. Latencies are small writes' p99 in µs.
The floor took 113, 103 and 128, and 94, 113 and 151 at the quiet rate. The hypervisor held cores back for 0.3, 0.4 and 3.3 s in the three rounds.

| goal | three runs | limit | where the time goes | designs that were built |
| --- | --- | ---: | --- | --- |
| `peak` | 225, 224, 289 | 200 | A burst brings a write every 30 µs. Each takes the owner's thread nearly that long, against a roofline of 9, and TCP alone takes 13 here. | [Less work in each turn and write](small-write.md). [A sibling makes the sends](surges.md), also [from a burst's start](last-microseconds.md#four-tries). |
| `quiet` | 375, 270, 312 | 200 | The same bursts meet [cold caches](last-microseconds.md#why-a-quiet-host-is-slower), which add about 50 µs to a write. | [One thread that polls for a second](polling-cores.md#a-quiet-host). [Keeping TCP warm](last-microseconds.md#four-tries). |
| `mixed` | 2,395, 319, 1,629 | 226 | A surge asks one shard for [65,000 requests a second](mixed-traffic.md#the-roofline). A request would have to cost 8 µs, and costs about 19. | [Small writes overtake everywhere, and work is taken off the shard](mixed-traffic.md). Also [a cheaper proof for reads](read-proof.md). |
| `database` | 1,046, 416, 2,638 | 226 | One shard is saturated in a surge, as under `mixed`. | The two of `mixed`, and [a larger window](mixed-traffic.md#what-stays-missed). |
| `mixed-migrating` | 5,147, 760, 633 | 226 | As `mixed`. What the migration adds was not traced. | **None of its own.** |
| `database-migrating` | 855, 527, 941 | 226 | As `database`. What the migration adds was not traced. | **None of its own.** |
| `two-cores` | 2,912, 2,023, 4,386 | 339 | One shard has 25,000 requests a second before any surge, and no sibling to send for it. | [Short reads stay on the shard, with large ones paced](large-requests.md). [A shard on the bulk thread's core](polling-cores.md#the-highest-rate). |
| `twice-peak` | 19,728, 5,922, 18,565 | 1,000 | A surge is 130,000 requests a second, over twice what a shard does. | Only those of `mixed`. **Serving one disk on several threads, which it needs, was not built.** |
| `mixed-nbd` | 2,396, 1,845, 2,293 | 339 | The socket adds 15 µs to each request, which is a whole core in a surge. | [Three](nbd-and-other-requests.md#three-designs): the shard moves every byte, any thread sends large replies, and reads give way. |
| `plain-nbd` | 223, 248, 246 | 181 | A write costs a receive and a send more than over vhost-user. Its tail was not traced. QEMU's mirror took 710, 912 and 904. | **None of its own.** |
| `peak-cores` | 2.94, 2.85, 3.04 | 1.25 | The writes are [0.4 of a core](last-microseconds.md#why-a-host-uses-three-cores). Most of the rest polls, so that bursts do not queue. | [Shards that move between threads, and shards that share one thread's sends](polling-cores.md). One thread meets this goal, and misses `peak` by more. |
| `mixed-cores` | 3.84, 3.86, 3.86 | 2 | Surges keep every spare awake, and the bulk thread polls between jobs. | [Shards that move, and a bulk thread that sleeps](polling-cores.md). |
| `max-rate`, in thousands | 173, 187, 168 | 500 | A write may cost 6 µs in both roles. [The kernel and the cipher take 5.9](small-write.md#what-is-left). | [A fourth shard, and streaming stores](polling-cores.md#the-highest-rate). [A faster cipher](small-write.md#each-change-by-itself). None replaces TCP. |
| `mib`, processor time | 3,758, 3,071, 3,456 | 1,220 | The roofline is 610. In [a profile](large-requests.md#where-a-mibs-time-goes) of 2,210, the data took 485, and messages, sleeping and waking the rest. | [Keyed digests, and larger drafts with fewer wakes](large-requests.md). Logging only references was not built. |

`peak` through ten minutes with 16 GB dirty [has no result](last-microseconds.md#ten-minutes-with-16-gb-dirty).
