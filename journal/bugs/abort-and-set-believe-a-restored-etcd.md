# `--abort`, `--finish` and `disk set` believed a restored etcd

A tester restored etcd, and gave these commands before any host had reached it. An abort found no intent and exited with 0. The recovery brought the intent back, and the destination overwrote the source's write.
`--finish` said that the disk had moved. A `disk set` was dropped by the recovery, or made it drop an earlier `--read-only`.

None of them had to ask a host. Each now first compares the entry with the ledger of the first of the disk's hosts to answer. If none does, an abort or a finish that finds no intent needs the ledgers of all fault domains but one.

The test is `a_restored_etcd_that_no_host_has_reached_is_not_believed` in `lab/e2e/tests/late_commands.rs`. The cost is a ledger from each of the disk's hosts.

## The first answer was not enough

A second reader and a tester of the operator's tools found two gaps. Nobody was asked about a disk that the snapshot had detached. And the first host to answer could be a mirror that had missed the change.

An abort now asks every host. So does `disk set`, unless its disks are attached and all of their hosts answer and know them. If no host that answers is live in etcd, both also wait for the ledgers of all fault domains but one.
`--finish` still takes the first answer. It succeeds only for a disk that has arrived, and a later migration that the recovery brings back only takes the disk to where the guest has gone.

| option | verdict |
| --- | --- |
| Always wait for all fault domains but one. | Two dead hosts in different racks would stop every setting and every repeated abort in the fleet. And it still misses a silent destination. |
| Fail a `disk set` that a host refuses to record. | A host that has not reached etcd cannot even read the entry. |
| Ask every host, and wait only if none has reached this etcd. | Chosen. |

A tester of that fix found two more. An abort asked nobody if the snapshot had an earlier intent. And only the disk's id was compared, which missed a later disk of its name.

The tests are `an_abort_on_a_restored_etcd_hears…`, `a_restored_etcd_is_not_believed_about…` and `silent_hosts_hold_up_no_setting…` in `lab/e2e/tests/late_commands.rs`.

The cost is a ledger from every host for such a command. A host that hangs adds up to 5 s, or 1.5 s once it is down, also to the abort of a migration to that host. Both commands now wait while every host is off.

## What is left

Both still succeed if every host that knows better is silent, and either those are all in one fault domain, or etcd shows another host as live that answers. A restored etcd shows the snapshot's hosts as live for its first few seconds.
A recovery then brings the migration back, or keeps the settings of only one of the two histories. No command can tell that from an ordinary outage of those hosts, in which it must work.
Merging settings would need a version for each, and an abort would have to leave a mark that outranks an intent from another history. Neither was built.
