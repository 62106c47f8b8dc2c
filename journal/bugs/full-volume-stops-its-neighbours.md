# One full volume stopped every disk on its shard

## How it showed

One volume refused writes, so its log filled the flash and every disk wrote through. The shard's other disks then finished no write and no drain, although their volumes were well.

Found by the review of eb67427.

## Cause

A write-through took one of the shard's permits, and kept it through every retry. A guest with a deep queue so took them all for good.

## Fix

A permit is for one try. A write that hangs loses its permit once it is overdue: see [the slow volume](slow-volume-starves-destage.md). Only one of a disk's write-throughs is in the shard's queue at a time, so that a
guest's deep queue does not fix its places in advance. Write-throughs that are overdue do not hold back their own disk's destage, for which they may be waiting.

## Test

`a_volume_that_is_full_or_slow_does_not_stop_its_neighbours_write_throughs` in `lab/sim/tests/credit/shares.rs`.

## Cost

A write-through that is tried again queues again. The full volume's log still takes its share of the flash, so its neighbours write through until it is mended.

## Attack

The original script passes. The audit's `full-volume` broke no promise in five rounds. But in two of them the throttle kept the flash from filling within the 20 s that the episode waited, so that they proved too
little. It now waits for up to 60 s.
