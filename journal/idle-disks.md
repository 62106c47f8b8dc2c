# Idle disks

Every 200 ms the heartbeat went through all of a shard's disks in one step, and woke about ten tasks of each, most of them at a guest's urgency. In 0.3.0 a write beside 500 idle disks stalled for 0.8 ms.

The heartbeat is how many tasks notice that time has passed, so the choice was between a timer for each of those conditions and a test for whether any of them can apply. Timers would have touched a dozen tasks, and a forgotten one hangs a disk for ever. So:

- The round of the disks is a background task of its own (`rounds.rs`), which yields after each disk. That bounds the stall for busy and dirty disks too.
- It wakes a disk's tasks only if `has_work` says so (`owner/idleness.rs`), and otherwise once in ten seconds. That is for an index whose cache has been evicted, and it turns a forgotten condition into a delay.

An idle disk is therefore not quite free: the round still samples its figures, in one step. It writes nothing to etcd once it has been [called idle](power-cut-of-the-site.md#why-an-idle-disk-does-not). `lab/sim/tests/idle_disks.rs` holds both.

The change of task order alone turned three simulator tests red. All three had been passing by the luck of one seed, and the window for misses and the forecast were mended.

## Measured on real processes

The simulator counts steps, and so missed one long step. These are small writes beside 500 disks that had been attached a few seconds before, on a quiet machine, with the builds in turn.
[docs/scale.md](../docs/scale.md#a-dense-host-and-a-large-cluster) has the method.

| µs, in three runs | de5f6da8: p99 | p99.9 | ca10c510: p99 | p99.9 |
| --- | --- | --- | --- | --- |
| no idle disks | 143, 149, 194 | 193, 237, 346 | 181, 167, 166 | 272, 256, 271 |
| 500 | 155, 182, 197 | 664, 607, 699 | 178, 169, 174 | 506, 489, 459 |
| 500, each with a guest connected | 196, 213, 281 | 719, 691, 842 | 194, 193, 186 | 503, 482, 519 |

With no idle disks, 0.3.0 was the quicker in two runs of three. An earlier series gave the generator too few cores to poll. It was up to 117 µs late at p99, and both builds scattered between 255 and 457 µs.

With all 500 disks on one shard that does not poll, each heartbeat still held a write up by 2.8 to 3.1 ms, against 2.4 to 3.4 ms in 0.3.0. The thread was 4% busy in both.
A profile showed that the heartbeat itself still visited every disk in one step, to find the hosts to ping. 798d1c10 kept that set until something that decides it changed. It was reverted, since it showed no gain.
Finding it in the background round would have been simpler, but a host that is missing from the set is taken to be down, so it must not be stale.

That step was an eighth of the thread's time. The round took a quarter, and `keep_entry` a seventh, so many of those disks were still being woken. Whether that ends once all have been called idle was not measured.

The change was timed only on an overloaded machine, in turn with b331cccc, which also lacks other changes. A heartbeat added 1.4, 2.3, 4.9 ms with it, and 2.4, 1.3, 3.6 ms without. Noise alone gave 0.5 to 0.8 ms beside 21 disks.
So no gain has been shown, nor the aim of 0.2 ms. The round still lists the claims and expires drafts in one step each, and those are the next things to try.
