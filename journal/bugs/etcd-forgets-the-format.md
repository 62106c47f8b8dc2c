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

## Attack

The manual upgrades the admin's machine last, so the recovery may well be that of 0.3.0, which knows nothing of this fix. With a founder in the empty etcd it committed the upgrade: the other upgraded host raised its flash, and
the host of 0.3.0 exited and could not start again. After a real commit it left etcd in format 1 beside flash in format 2. That release also does not merge the entry's new fields, on which format 2 relies.

| option | verdict |
| --- | --- |
| The founder writes no format, and the first `disk add` commits. | It mends only the first case. |
| A host in format 2 gives an older command no ledger. | The old `disk add` reads ledgers too, and would wait for ever. |
| Such a host refuses only the freeze, without which no recovery ends. | Chosen. The new command sends a header, since a host of 0.3.0 refuses a query that it does not know. |

The old command now stops after 30 s with etcd halted, and prints the host's advice to run the new one. `blank_flash_that_founds…` holds that.

A new cluster that had no disk yet fell to format 1 in a recovery, because no host's word counted. Without a disk, the oldest format of any host is now taken. The test is `a_cluster_that_has_no_disk_yet_keeps_its_format_through_a_recovery`.

One case is left. If etcd is restored to just before the commit while all hosts are down, and no entry has changed since, nothing looks lost. etcd then says format 1, and hosts that have had a disk go on in format 2, as they
may while news of a commit spreads. 0.3.0 still refuses their flash. A second `upgrade commit` mends it, and the manual says so.

The rest held. Two emulated Linux guests on vhost-user and two NBD clients checked their data throughout, one of each on the test array and on tgt. Hosts changed release at random, by a kill or a clean stop. Either release's commands
attached, forced, resized, drained and detached disks, and etcd was emptied or restored four times before the commit and three times after it.

## Another cluster's flash committed the upgrade

A tester of upgrades started one host on flash from a newer cluster, and then lost etcd. The recovery left that host's ledger out, but took its format, and every older host exited.

A recovery now takes the format only from the ledgers that it goes by. The test is `flash_of_another_cluster_commits_no_upgrade…`. The command keeps a second copy of the ledgers in memory.

The same tester ran the recovery of 0.3.0 after an upgraded host had founded a cluster in the empty etcd and had stopped again. That leaves the founder's format. Any upgraded host that runs now [refuses that recovery](old-recover-undoes-unsharing.md).
If none runs, only programs of 0.3.0 take part. The founder cannot keep its format under another key, since that key is what keeps 0.3.0 out of a cluster that really is new.

## `upgrade status` offered a way back that was closed

After a restore to just before the commit, `upgrade status` said that a host could run the old release, which refuses its flash. The attack above found that.

Letting a host raise etcd's format was rejected again, since a host that had its format by accident would commit for all. The command now asks the running hosts for their flash's format, and names those that are ahead of etcd.
The test is `no_way_back_is_offered…`. It costs one request to each host. A host that is down, or runs 0.4.0, does not say.
