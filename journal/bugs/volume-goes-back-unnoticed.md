# A volume that goes back by little, or under its sessions, is not noticed

## How it showed

`lab/known-issues/volume_goes_back_unnoticed.py` puts a volume back under an attached disk, once to a moment after its last stamp, and once without breaking a session. Each time the guest reads older data.

The documents admitted it at eb67427 ([X3 and X4](../exceptions.md)); who first found it was not recorded.

## Cause

A stamp follows writes by up to `stamp_interval`, and is read only at a login and before the next stamp.

## The attempt

A scratch build answered a write-through only once a stamp for it was in etcd, and read the superblock after each read of the array. The script then no longer showed its bug. These are the medians of one request at a time
over NBD, in three runs each, with the test array on a busy machine.

| | as it is | with the attempt |
| --- | --- | --- |
| a miss | 4.7 to 5.0 ms | 9.4 to 10.0 ms |
| a write-through | 4.5 to 4.7 ms | 30 to 32 ms |
| a write-through while etcd is down | answered | not answered in 15 s |
| a read after a snapshot's data is back, and before its superblock is | older data | older data |

It was not kept, for the last two rows. Its third part, a stamp before any record is freed, had [already missed the storms' goals](../volume-rollback.md#what-it-costs).

## Why no stamp can do

**Going back by little.** Take a write that is acknowledged from the array, and let its owner die. In one run the volume then goes back to just before that write. In another the write was never sent. The next owner finds the same volume in both, and in the second it must serve it.
So before each such answer, something that is not on the volume must have recorded the write, and must outlive the owner. That leaves a mirror or etcd. But a write goes through just when no mirror takes it, which is promise 4, and running disks are promised to go on writing while etcd is away.
A fix must give up one of those.

**Going back under a session.** An array need not put a volume back at one instant. While it has restored a block and not yet the superblock, every stamp is in order, and the block is old. Only a checksum of each block, kept off the volume, could show that.
It would need two copies and would have to be read for each miss, for all of a disk and not only for what is cached. That is another kind of storage system.

## What to do instead

Drain a disk before a planned fail-over of the array, and detach it before a restore.
