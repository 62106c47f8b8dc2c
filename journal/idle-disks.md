# Idle disks

Every 200 ms the heartbeat went through all of a shard's disks in one step, and woke about ten tasks of each, most of them at a guest's urgency. In 0.3.0 a write beside 500 idle disks stalled for 0.8 ms.

The heartbeat is how many tasks notice that time has passed, so the choice was between a timer for each of those conditions and a test for whether any of them can apply. Timers would have touched a dozen tasks, and a forgotten one hangs a disk for ever. So:

- The round of the disks is a background task of its own (`rounds.rs`), which yields after each disk. That bounds the stall for busy and dirty disks too.
- It wakes a disk's tasks only if `has_work` says so (`owner/idleness.rs`), and otherwise once in ten seconds. That is for an index whose cache has been evicted, and it turns a forgotten condition into a delay.

An idle disk is therefore not quite free: the round still samples its figures, in one step. It writes nothing to etcd once it has been [called idle](power-cut-of-the-site.md#why-an-idle-disk-does-not). `lab/sim/tests/idle_disks.rs` holds both.

The change of task order alone turned three simulator tests red. All three had been passing by the luck of one seed, and the window for misses and the forecast were mended.
