# After a recovery, removed disks filled the flash

A tester of recoveries removed more disks than a ledger holds, lost etcd, and restarted the hosts. Each then held 95% to 100% of its flash for good.

## Cause

A freed segment keeps its records, and a start holds them until an entry frees them. The ledgers had dropped those disks' tombstones, so the recovery could not bring them back.

## Fix

When the ledger drops a disk, the host marks that disk's freed segments as unused (`holder/leftovers.rs`). It touches only segments that any other disk could be given at that moment, so nothing can depend on them.
A start follows every disk that it finds, so what an earlier release left is erased after the upgrade too.

Erasing at every removal was not chosen: a former mirror often never sees the tombstone, and its ledger drops the older entry just the same.
The test is `a_start_after_a_recovery_holds_nothing…` in `lab/sim/tests/full_ledgers.rs`. Its first version passed without the fix, because the later disks reused the segments.

## What is left

Segments stay held if etcd has forgotten the disk before they were erased. That takes a recovery under 0.6.0, or a host that stops in the second after the drop and starts again only after etcd's loss.
Nothing then proves that they are not some disk's only copy.
