# A host with no data exited when etcd held another cluster

## How it showed

In the audit's round `etcd-lost-371679001`, etcd was emptied and one host's flash was wiped. That host founded a new cluster. Another host, which had never seen a disk, then exited.

Found by the audit.

## Cause

Such a host has nothing to keep, and joins whichever cluster etcd holds. It can do that only as it starts, so it exited and relied on systemd to start it again. Under no supervisor it stayed down.

## Fix

The daemon replaces itself with a new run of its program, under the same pid. Only waiting was not chosen: a host that had founded a stray cluster would then need an operator once the real etcd was back.
Nor was joining in mid-run: no peer may hear from a flash before the registry has its identity.

## Test

`a_host_that_never_had_a_disk_outlives_a_cluster_that_blank_flash_founds` in `lab/e2e/tests/recover.rs`. It was not tried under systemd.

## Cost

The first run's relay was left as a zombie, which [was mended later](old-relay-is-left-a-zombie.md). If an upgrade has replaced the program's file meanwhile, the daemon exits as before.
