# A second history's records replaced the first's

## How it showed

A stale owner went on after etcd was restored, and wrote so much that its new mirror had records at the same log positions as the rightful history. When the disk later came
to that host, the guest read the stale guest's writes in place of its own. Nobody had accepted a loss.

Found by the review of eb67427.

## Cause

A holder knows records by their position alone, so it offered the other history's as this one's.

## Fix

No second history writes a record now, unless [the superblock is behind](second-history-goes-unreported.md). One that goes on in the same epoch is stopped by [the lease](restored-etcd-revives-stale-owner.md), and one that begins with a
takeover or a handover by [the superblock](unfenced-handover-forks-history.md). Holders are unchanged.

## Test

Those of the two fixes. `a_replaced_owner_serves_with_a_new_mirror` also requires a recovery without doubts, and reads the rightful history back. On real processes the stale guest's
writes now wait, and both hosts and the drained volume have the rightful data.

## Cost

None of its own.

## Attack

4,000 simulated runs emptied or restored etcd about five times each, among migrations, resizes, dead hosts and outages of the array, and found nothing. Stories that built a second history on purpose, with a superblock that was
behind, found that its records [could still mix with the first's](two-histories-mix.md#a-second-attack), and that it [could go unreported](second-history-goes-unreported.md#attack).
