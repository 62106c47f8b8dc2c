# Moving a guest's disks together, and starting it anywhere

## The problem

A fail-over placed each disk by itself. Of 250 guests with two disks, it parted 213 to 226. A guest that had stopped could not start on another host without two commands for each disk, so no HA manager could work.
A fail-over also waited 3 s for etcd's lease, and each waiting disk fetched two whole reports of its host a second.

## How a group moves

Only the last option was built. The others were rejected by argument.

| option | verdict |
| --- | --- |
| Take each disk, and give them back if one fails | A force cannot be undone, and two takers can each win some disks. |
| Prepare a migration of each, then finish each | It would keep the read cache. But a taker that dies in between leaves intents, and an intent blocks every start until an operator settles it. |
| A lock for the group in etcd | It is a new state, which can outlive its holder and which a recovery would have to rebuild. |
| One transaction over all the entries | Chosen. No state lies between before and after. |

The protocol needed little for that, because a takeover always raises the epoch again for itself. So it does not matter who has stored the attachment. etcd's 128 operations in a transaction limit a group to 64 disks.
A stopped guest loses its read cache when it starts elsewhere.

The group's name is a setting of the disk, and a recovery merges it like the others. The index `groups/GROUP/ID` may list too much, and its reader tidies it.

A plain `attach` or `detach` does not take the group along. The hook sets groups unasked, and the last release's way to pass a disk between guests would otherwise have taken a running guest's root disk.

## Is there a guest?

A daemon sees a QEMU only once it has connected, and libvirt runs the hook well before that. So the hook leaves a note for the daemon. With the note ignored, two of three starts at once succeeded.
A note that counted until libvirt's `release` would outlast a libvirt that dies with its guest. So it stops counting once the disk has that run's ticket, since the daemon then sees the QEMU itself.

A guest that boots with none of our disks had no ticket, and so could not migrate with a hot-plugged one. A ticket made from the guest's name was weighed, and would have admitted a forced-out twin. Every guest now gets one.

One guess was wrong: that tickets make it safe to take any unused disk without a force. [A shared disk has none](bugs/shared-disk-meets-stale-memory.md).

## Is the host silent?

The partners' word alone would fail over a host that only etcd hears, whose guests run on by writing through. That had been [a bug](bugs/failover-takes-a-live-host.md). But there is no need to wait for the lapse. A live host renews
every 0.6 s, so after a second of silence etcd's time to live already tells the two apart. The test of that bug passes unchanged.

The hook holds back if another fault domain is silent too. Counting every silent domain would let one host that has been off for a week disable HA in a small cluster. So witnesses say how long each lease has been gone, and a domain
that left over a minute earlier does not count.

## Times

These are seconds from the kill to the end of `host failover`, in three alternating runs of release builds. Nine hosts, etcd and the array shared three cores of a machine whose load was 60 to 100. Each disk had one dirty block.
Both builds still waited 0.5 s in each takeover for the old owner's read lease.

| | before (c8f55164) | after | goal |
| --- | --- | --- | --- |
| 21 disks | 3.90, 4.27, 3.95 | 1.77, 1.74, 1.79 | 2 |
| 21 disks, `--force` | 0.97, 0.95, 0.94 | 0.76, 0.72, 0.74 | 0.3 |
| 500 disks | 16.3 and failed, 7.56, 5.82 | 5.71, 2.95, 3.40 | 3 |
| connections for 500 disks | 6,347, 5,126, 1,455 | 324, 237, 252 | |

The first row is the gain of not waiting for the lapse, and the second that of not pinging a host before a force. One request for each survivor accounts for the connections.
In one more run, 500 disks took 4.0 s, and 2.1 s with `--force`. etcd used 2.6 s of processor time and the data threads 2.1 s, against 0.1 s each for the admin threads and the command. So what is left is the takeovers themselves, with six writes to etcd each.

Once that wait of 0.5 s was gone, a debug build at a load of 107 to 170 took 0.38, 0.77 and 0.57 s for 21 disks with `--force`, and 1.57 s in one run without. No release build was timed then.

In groups of two, one run each took 1.71 s for 21 disks and 3.61 s for 500, and parted none. A grouped disk costs one more login, which checks the path to its volume.

The hook took 97 ms to bring two disks from an idle host, and 293 ms for sixteen, as medians of five. From a dead host it took 1.68 s, in one run.

## Attack

All of this ran on real processes.

| tried | result |
| --- | --- |
| Two commands at once on a group of three: forced attaches, fail-overs and `migrate --to`, most of them with short timeouts, and a daemon killed in a quarter of the tries | In 36 tries the group stayed together, and its data was right. |
| `attach --guest` for a QEMU that had been forced out, with its daemon alive, dead or restarted | It was refused each time. |
| A guest saved on one host, booted on another, and then restored on the first | It was refused, also if it was saved before the upgrade was committed. With a shared disk [it was restored](bugs/shared-disk-meets-stale-memory.md), which is fixed. |

Starts that race with each other, and a group's move on a restored etcd, were not tried.

## Which disks count as a guest's

The manual of 0.6.0 leaves these details out.

A guest has the disks of its group that are on its host. In mid-migration it has both those that have arrived and those that are on their way there.
A disk that had reached the destination before the migration was prepared is not one of them.
If the named disk's host says that this disk is unused and another is in use, this disk is not that guest's. `attach` and `migrate --to` then move only this one.

A disk that has another libvirt guest's ticket is not taken along by `attach` or `migrate`, whatever its group.

A fail-over, a start or a force changes all of the group's entries in one transaction of etcd. The new host first checks that it reaches every volume, and that no disk is stopped.
If one fails the check, all stay where they were, and the error names that disk. Without `--to`, a fail-over tries up to three hosts. A migration's live destination comes first, even before `--to`, and is passed over only if it fails the check and has no guest of the group's.
It tries several hosts for a disk that is in no group too, but in the end moves that one even if no host reaches its array. After the transaction a disk may still have to
wait for a host that holds its data. It waits on the new host, with the others.
