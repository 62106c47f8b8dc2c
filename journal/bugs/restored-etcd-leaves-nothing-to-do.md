# A restored etcd showed `failover` and `remove` nothing to do

## How it showed

A disk was made and attached after a snapshot of etcd, under a name that had been removed before it. etcd was restored while both hosts were off, so nobody
halted it. `host failover` exited 0 and listed no disk, and `disk remove` said that the disk was removed already.

Found by a tester of [the fix for a restored etcd](unhalted-etcd-is-believed.md#attack).

## Cause

Both believed an etcd that was open. They had no entry whose volume could contradict it.

## Fix

A command that has found nothing to do compares etcd with the hosts' ledgers before it says so, as [`evacuate` does](unhalted-etcd-is-believed.md). If hosts in two
fault domains are silent, `remove` waits. `failover` fails at once and says why, because its caller may have another dead host to fail over next.

A fail-over that has disks to move does not ask the ledgers, and is as quick as before. Its list can still lack a disk that was attached after the snapshot, if
every host that knows of that disk is off. No test can tell that from the plain death of two hosts, since all that differs is on flash that is switched off. The only
other answer would be to fail every fail-over while a second host is down. Such a disk could not be served in any case, and the first of its hosts to
return halts etcd. Since 0.4 the command [says so](#a-list-that-says-when-it-is-unconfirmed).

## Test

`a_restored_etcd_that_shows_nothing_to_do_is_not_believed` in `lab/e2e/tests/recover.rs`.

## Cost

The fail-over of a host without disks reads every ledger, which takes 5 s if a host is switched off, and exits non-zero while a host in another fault domain is off too.
A repeated `disk remove` waits in that case. Both need the admin's key.

## Attack

The argument holds for that script, whose third host is off while the disk is made. It did not hold for the usual case. With two other hosts running all along, neither with a role in the new disk, the fail-over also
exited 0 and left the disk out. Those hosts had read etcd's revision every 2 s, but judged it only by the entries that they had been told of.

A host now also remembers the furthest revision at which it has found the member that it uses, and halts an etcd that is behind that. So a restore goes unnoticed only if no host that saw a later revision runs
through it, or if etcd has climbed back to that revision before the host reaches it. The revision is kept only in memory. Test: `a_host_without_disks_halts_an_etcd_that_is_restored_under_it` in `lab/e2e/tests/recover.rs`.

That has a cost. A restore that lost nothing but hosts' leases now needs `tandem recover` too. So does the real etcd, if a host that had started afresh has used a stray copy whose revision rose past it.

It did not halt a healthy etcd 3.4 of three members, under three running hosts. Each member in turn was frozen, fell behind a compaction, and was then the only one awake. One was replaced, and all were killed together after a compaction and a defragmentation.

In a large fleet some host of another fault domain is often off, so a fail-over of a host without disks often exits non-zero. That was weighed, and kept. No disk is left unmoved by it, and the error has its own code,
`no-disks-unconfirmed`, and says what to do. Exit 0 would say that the host has no disk, which nothing has proved: running hosts read etcd's revision only every 2 s, and forget it when they restart.

## A list that says when it is unconfirmed

The command cannot know of the missing disk, but it can know when one may be missing. A disk is in the ledgers of two fault domains, and a host that is ready has compared its ledger with etcd. So the list is sure unless some
host of another fault domain is silent. In that case the answer now has those hosts in `unconfirmed`, and the text says to repeat the command when they are back. It still exits with 0, since its disks have moved and their guests must start.

It uses the answers that it already had for placing the disks, so a fail-over is no slower. Reading every ledger, as for a host without disks, would have added up to 5 s. A repeated run asks once more, which takes 250 ms.
If etcd was restored, the first of those hosts to return halts it, and the repeated command fails.

Test: `a_fail_over_names_the_silent_hosts_that_may_know_of_more_disks` in `lab/e2e/tests/recover.rs`.
