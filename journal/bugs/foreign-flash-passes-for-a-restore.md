# Another cluster's flash passed for a sign that etcd was restored

## How it showed

One host ran with flash from another cluster. `host evacuate` of a host that was off then failed with "etcd lacks changes that h3 has in its ledger", and advised `tandem recover`, which leaves such flash out.
`disk remove` and `host failover` make the same check when they find nothing to do.

Who found it was not recorded.

## Cause

The check compared etcd with every ledger that it was given, and etcd has none of another cluster's disks.

## Fix

It now leaves out the ledgers that a recovery would. To leave out every cluster that etcd does not name would be wrong, since blank flash founds a cluster in an etcd that was lost, and the other hosts' ledgers are then the evidence.

## Test

`another_clusters_flash_is_no_sign_that_etcd_was_restored` in `lab/e2e/tests/recover.rs`.

## Cost

Such a host counts as silent, because its own flash may know more. So these commands wait if a host of another fault domain is silent too.

## Attack

The danger is that a cluster's own flash passes for another's. So etcd and the flash of one or two hosts were lost in real clusters of two and three, and the blank hosts founded a cluster before the others started, with a new disk or without.
In all six cases `disk remove` of the old disk, `host evacuate` of its owner and `host failover` of a blank host refused. Nothing was found.
