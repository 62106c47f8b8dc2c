# A recovery counts an idle host's ledger as lost

**Still open.** No fix has been tried yet.

## How it showed

Under load, etcd was emptied and an owner's flash was wiped. `tandem recover` said that two ledgers were gone, and left two disks stopped, although their mirrors had every write.

## Cause

The wiped host founded a cluster in the empty etcd. A host that had never had a disk left the old cluster to join it. A recovery takes all flash of such a cluster for new, and so for a ledger that is lost.

## Fix

None yet. Hosts of the old cluster that are still running have the idle host's flash in their view of the fleet, which shows that it is not new. That evidence must not count once a recovery has admitted both clusters.

## Test

[`idle_host_counts_as_lost_ledger`](../../lab/known-issues/idle_host_counts_as_lost_ledger.py), which is expected to fail.

## Cost

The operator must accept a loss that has not happened.
