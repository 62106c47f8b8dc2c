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

## Second reading

A reader who did not write the change agrees that the checker was wrong, and finds the new one as strict. A twin always counts as a fault to its host's ledger, so the demand that each ledger was struck is unchanged.
The only case that is newly excused is that a displaced daemon's flash alone has had the disk. That is the same loss as a partner's flash that is wiped or rolled back, and the writes must still be read back once the disk is added again.
A disk that no ledger has ever had is still not excused: the run without `LedgerBeforeFirstClaim` in `lab/sim/tests/rules` is still caught. The seed passes at 4abad847.
