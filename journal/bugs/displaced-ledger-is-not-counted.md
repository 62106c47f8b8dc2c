# The simulator did not count a displaced daemon's ledger

## How it showed

In seed 440791433 a recovery left out a disk, and the simulator found no excuse for that. No write was lost.

Found by the simulator.

## Cause

The owner's flash did not work, so its only peer recorded the disk before its first claim. That peer had just been replaced by a twin, and the request went to the first daemon, which ran on with flash that no recovery asks.
So the one ledger that had the disk was lost, together with etcd and beside a host without flash. That is two hosts' flash, which [the promises](../../docs/promises.md) do not cover, and the simulator excuses it when the peer is wiped instead.

The checker was wrong. It excuses a missing disk only if some ledger has had it, and looked only at the twin's flash.

## Fix

The checker also looks at the flash of a displaced daemon, during the fault and after it. It still demands that some ledger has had the disk, and that a fault has struck each one that has. Nothing in Tandem changed.

## Test

`a_disk_that_only_a_displaced_daemon_has_recorded_comes_back_with_its_writes` in `lab/sim/tests/ledgers.rs` fails with the old checker. So does the seed, which passes with the new one, and reads back every write after the disk is added again.

## Cost

None.
