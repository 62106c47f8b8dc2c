# Refused writes tore both slots of the superblock

## How it showed

In a harsher seed of the simulator, a volume was full for a while, and the array then lost power. Later the volume went back in time, and was put right. The disk stayed stopped for good, and said that
its volume had gone back in time. Nothing was lost, but only `--accept-restore` would have opened it, which gives up the dirty data.

Found by the simulator.

## Cause

The owner writes the slot that has the lower stamp, so that a torn write leaves the other. But a write that the array refuses can be whole in its cache. That slot then read as the newer one, and the
next try went to the only slot that was durable. The loss of power tore both. With no slot to show a stamp, the roll-back that the entry remembers was never seen to be over.

## Fix

After a write of a slot has failed, the next write goes to the same slot.

A medium error still sends the write on to the other slot, because one bad sector must not keep a disk closed. So both slots can still be torn if that second write fails as well, and a disk whose volume then goes back in time stays stopped.

## Test

`refused_writes_of_the_superblock_leave_a_slot_to_show_that_the_volume_is_right` in `lab/sim/tests/rolled_back_volume.rs`.

## Cost

None.
