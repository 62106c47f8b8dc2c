# Each disk that a host mirrored took 156 KB of memory

The storms on 240 hosts had grown from 7 GB to between 16 and 20. A developer traced that with heaptrack.

## Cause

In the storm of maintenance on 12 hosts, 261 MB of a heap of 537 MB was the task `duty::keep`, which a host runs for every disk that it has a role in. Its future had 156 KB.
An `async fn` keeps its arguments and its pinned copies of them, so each `either` triples the size of what it is given, and two were nested. The procedures for a takeover and a migration lay in it too.

## Fix

Those futures are boxed, and the task takes 26 KB. The storm's peak fell from 571 MB to 330 MB. A daemon saves as much for each disk that it mirrors.

## Test

`a_disk_that_is_only_mirrored…` in `crates/protocol/src/disk/duty.rs` bounds the size of the task.
