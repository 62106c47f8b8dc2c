# etcd forgot the cluster's format, or made one up

## The problem

A cluster that 0.4 founds starts in format 2, or every new user would run without that format's rules until they had found `upgrade commit`. But blank flash founds a cluster in any etcd that is empty, also in one that has
just lost a cluster in mid-upgrade. A recovery then kept the key, which committed the upgrade unasked and shut out the hosts of 0.3.0. The other way round, an etcd that had lost a committed cluster went back to format 1.

## Options

| option | verdict |
| --- | --- |
| A host raises etcd's format to that of its flash. | The accidental founder would raise it too. |
| The first `disk add` of a new cluster commits. | It cannot tell a new cluster from an empty one of 0.3.0 without one more key. |
| A recovery sets the format to the newest of any host that has recorded a disk. A host with no disks starts afresh if the format falls. | Chosen. |

The first try set the format as the recovery let the hosts in. The founder had seen a rebuilt entry by then, no longer counted as unused, and kept format 2 on its flash. It is now set in the
transaction that halts etcd, before any entry is rebuilt.

## Test

`blank_flash_that_founds_a_cluster_in_an_empty_etcd_commits_no_upgrade` and `a_recovery_gives_an_empty_etcd_the_clusters_format_back` in `lab/e2e/tests/upgrade.rs`.
