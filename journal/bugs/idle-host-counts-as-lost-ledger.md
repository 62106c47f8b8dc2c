# A recovery counted an idle host's ledger as lost

## How it showed

Under load, etcd was emptied and an owner's flash was wiped. `tandem recover` said that two ledgers were gone, and left two disks stopped, although their mirrors had every write.

Found by the audit.

## Cause

The wiped host founded a cluster in the empty etcd. A host that had never had a disk left the old cluster to join it. A recovery took all flash of such a cluster for new, and so for a ledger that is lost.

## Fix

A ledger now notes each cluster that it leaves, in the frame that names the next. It can leave one only while it has no record, so it still shows all that it had there. A recovery takes it for a ledger of that cluster,
both when it counts the lost ones and when it asks to which cluster most hosts belong. It therefore believes what it would have believed had the host stayed, and no more.

The first idea was to look for the idle host's flash in other hosts' views of the fleet. That is unsound: a ledger that was erased can be on flash that has kept its id. It would also fail once those hosts had restarted.

## Test

`only_its_own_ledger_shows_that_an_idle_hosts_flash_is_not_new` in `crates/protocol/src/recovery/tests.rs`, and `an_idle_host_that_joins_the_cluster_of_blank_flash_is_no_lost_ledger` in `lab/e2e/tests/recover.rs`.

## Cost

A new record in the ledger of such a host, and a new field in its answer to a recovery. Earlier builds pass over both.

## Attack

On real processes, the owner's flash was wiped under dirty data, or the mirror's too, or that of all three holders. Those hosts and two idle ones then went through up to six etcds in a row, each emptied or restored from a copy that had the disk or lacked it, before the others returned.
With only the owner wiped, all eight orders recovered with the last write, and needed no `--accept-loss`. In the other sixteen cases the disk stayed stopped, was refused as lost, or was unknown because no ledger had it. None opened with older data. Nothing was found.
