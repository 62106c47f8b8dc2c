# A guest on Ceph was told of a size that a recovery then took back

## How it showed

The simulator's seed 440688124. A disk on Ceph grew, and its host stopped before it had opened the next epoch. etcd was restored, and that host's ledger could not be read. The recovery brought back the old size, and the guest's writes to the new space failed. No acknowledged write was lost.

## Cause

On a LUN, the volume has the new size before the guest is told. On Ceph it has that only when the next epoch writes the superblock, and the guest was told at the switch.

## Fix

A running guest is told of a new size when its host serves the disk again. The superblock has the opening by then, or else another host's ledger does.

It is still open for a daemon that restarts between the switch and that opening, since it knows of no size but the entry's. Closing that would need the old size in the entry until the superblock has the new, and one more swap to remove it. That was not tried.

## Test

`a_guest_is_told_no_size_that_only_the_registry_and_its_own_host_know` in `lab/sim/tests/changes.rs`. The test after it shows what is left.

## Cost

A guest hears of the new space a takeover later. It could not have used it before.
