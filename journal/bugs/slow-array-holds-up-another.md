# One array's slow volumes held up a drain to another

A tester of arrays drained twenty disks to volumes that took a second to answer. A disk on a healthy LUN then took 17 s to drain, in place of 0.07 s.

## Cause

A shard had one window and one queue for superblocks, whatever array its disks were on.

## Fix

It now has them for each portal, and for each pool on Ceph (`share/arrays.rs`). One for each target was not chosen: many arrays make a target for each volume, and a host would keep that many queues at one array.
The tester's drain now takes 0.1 s. The test is `twenty_slow_volumes_of_another_array…` in `lab/sim/tests/credit/shares.rs`.

## What is left

[Slow volumes behind the same portal](slow-volume-starves-destage.md#attack), or among the kernel's LUNs, still hold up a healthy one. An array whose disks name different portals or pools gets a queue from each.
