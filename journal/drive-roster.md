# Which drives a host has

[several-drives.md](several-drives.md) says what several drives mean to other hosts. The design was first argued on paper. This entry records what changed when the roster, the ledger's copies and the daemon's handling of paths were built, and why.

## A missing drive must leave by itself

In the design, a drive that is missing, old or replaced stayed a member until the operator removed it. Such a member makes its host silent for every write set that names an earlier run. That silence ends soon after a
start, but it begins again at the next. So one dead drive, and an ordinary power cut a week later, would have stopped every disk that was being written.

| option | verdict |
| --- | --- |
| Leave it to the operator. | A single failure and a power cut must not need one. |
| Add a stage in which the drive no longer silences its host, but may still return. | It needs another stored stage, and another flag in every inventory. |
| Remove the drive as soon as every owner says that its log has all of its copies. | **Chosen.** It is the same code as `host drive remove`. |

A drive that has been let go costs nothing to bring back: it joins under a new id, with its records. So an old copy, a partly erased drive and a very late one all take one path.
A drive that fails in a running host keeps its id for two minutes, because the holder already takes such a drive back, and a run has only 32 indexes. Neither figure was tuned.

The same mistake was left in for a drive that is given up with `--force`, and an attack on real processes found it. The design had only a later start raise that stage. Two hosts that had each lost a drive long ago then both
counted as harmed after a plain power cut, and a whole disk was reported as lost. Such a drive now leaves in the same run, by the same test.

## Two rules were stronger than they need be

- The design's rule for adding a drive asked for the roster on the new drive too. An earlier member is enough. A drive that has no roster of its own does not pass for a member when it is found alone.
- Its rule for the ledger asked that every working member have a frame, and that a member get a snapshot before it works again. A frame is now durable once any member has it, because a host that cannot read all of its members
  does not vouch with its ledger. The holder therefore never waits for the ledger. A write still waits up to 250 ms for the other drives, so that losing one drive loses no frame that was acted on.

`ledger/copies/tests.rs` runs the real code through every sequence of three runs on three drives, with any drives present, any of those taking writes, and any being added. A run that calls itself whole has always read every drive that was ever used.

## Merging ledgers

The design merged all members' ledgers disk by disk. That is wrong for a drive that has only missed frames. It still has the records that were evicted since, and a live record of a disk that has been removed looks like a loss of etcd's data.
So the roster also notes the last frame that was *sent* to each drive, and a ledger that has nothing beyond that is not merged. A run that lacks a member skips 2^32 serial numbers, as it does after bad sectors, so its frames are always beyond.

Where two records of one disk do not follow from one another, the design gave the disk a doubt. The merge keeps the earlier record instead, and the existing check against etcd then stops the disk.

The design also put a host that had given up a drive among `Survey::replaced_since`. That was not built. The other drives lack a frame only if they were failing when it was written, and such a host is no worse than one whose single drive is an older copy.

## Recognising an old drive

A drive is old if it lacks a frame that another drive knows it to have had. Frames used to be written only when an entry changed, which a busy disk may not do for minutes. A host with several drives now writes two frames
in each second in which it has stored anything: one for each drive to have, and one to say so. With eight drives that is about 6 KiB a second on each, by arithmetic. An idle host writes none.

## What may be formatted

`flash` used to name one path, which the operator had chosen for this. Now the roster supplies paths too, and a path such as `/dev/nvme2n1` may be another drive after a reboot.

- Only a path that is in the config, and was blank at the start, is formatted without being asked for. A path from the roster is not even claimed unless it has this host's superblock.
- A path whose drive the operator has removed is left alone, even if the config still lists it.
- `host drive add` samples the whole drive, and skips holes in a file. The old test of the first and last MiB takes many a raw image for blank.

## Finding drives that the config does not list

The natural way to replace a host's only drive is to add the new one, remove the old, and pull it. If the config is not edited, the next start then finds one missing path, and no roster. For a file, it would have joined as an empty host.
So the daemon keeps a copy of the roster in its state directory. Without such a directory, it refuses to remove the last drive that the config names.
etcd could not serve for this, because a host needs its flash id before it can join.

The copy's frame numbers are ignored. Otherwise a host whose drives had all gone back together would have no member left, where today it catches up.

## Drives of two sets

The design refused to start. That would let one old drive, put back into a host that has since been rebuilt, keep the whole host down. The start takes the set whose ledger is newest, and reports the other drive.
It still refuses if the two belong to different clusters, or if two drives have one id.

## A deadlock

In the first build, 4 of 46 clusters of six hosts hung as they came up. One statement built a tuple from a clone of the roster and the lock on the drives' state, so the roster's read lock lived until the other lock was had.
Another thread took the two in the opposite order, behind a data thread that wanted to write the roster. One function now makes the copy. None of thirteen end-to-end tests had met it.

## A drive that is late while etcd is lost

Drives are taken in by a host that runs, and a host runs only once it has joined etcd. So if etcd had lost its data, a drive that came three seconds late was never opened, and `tandem recover` waited for its ledger for ever. The audit found that.
A daemon that has yet to join now starts afresh when a missing member appears. It serves nobody then, so that costs nothing, and it needs no second way to merge a ledger.

## Timing

On a debug build and a loaded machine, with drives of 512 MiB in memory, `host drive add` took 0.9 s, and `host drive remove` moved 85 MiB in 0.25 s. Each was run once.

## A ledger sized by its flash

The design had the ledger grow when the superblock was raised, which needs a stored mode and a guard that moves. Neither is there. The ledger has its full size from formatting on, and a snapshot goes to a half of the small size if it fits,
and otherwise to a half of the whole. In both cases it avoids the frames that a start would need. Only the limit on records waits for the commit, so until then 0.3.0 finds all of them.

The cap is 128 MiB and not 256, because a start reads all of it from every drive. That is room for 16,000 entries, and 500 disks with eight holders each need 5 MiB of its 16.
The daemon used to read the ledger twice, once to choose a cluster and once in the host. It now hands over what it has read, which also removed the list of known bad sectors from the path of every flash operation.

## What a host does with each kind of changed drive

The manual of 0.6.0 leaves these details out.

| what happens to a drive | what the host does |
| --- | --- |
| It fails or hangs in a running host. | It stops using the drive, and takes it back when it works. After two minutes, it lets the drive go as soon as nothing depends on it. |
| It drops off its bus, and its path then leads to a new device. | It goes on with that device, and counts its records once it has verified them. Use paths under `/dev/disk/by-id`, which follow the drive. |
| It is absent at a start, or has somebody else's data. | It runs on the others, writes nothing there, and lets the drive go as soon as nothing depends on it. |
| It is a file, and is missing. | It counts as absent, since its file system may not be mounted yet. If the file is gone for good, make an empty one. |
| It is a file, and another file lies under the mount point of its file system. | It counts as absent until that is mounted. The host knows each file's mount point from `mounts.json` in its state directory. If the file system has been replaced or is gone for good, delete `mounts.json`, make an empty file at the path, and restart the daemon. |
| It is a file on XFS, and a copy that `cp` made shares its blocks. | It counts as absent. Delete the copy or move it to another file system, and restart the daemon. |
| It turns up later. | It takes the drive in as it runs, or starts afresh if it is still waiting for etcd. One that had been let go gets a new id, and keeps its records. |
| It is an older copy of itself. | It treats the real drive as missing. Once that has been let go, the copy joins under a new id. |
| It was partly erased. | The drive joins under a new id, with the records that are intact. Its old id counts as missing. |
| It is blank at a start. | If `flash` lists the path, the drive is formatted and joins, and the one that was there counts as missing. Any other path is never formatted without `host drive add`. |
| A copy of it is at another path. | It refuses to start, and names both paths. |

A drive that fails for the third time in one run of the daemon stays out until `host drive add`.

Until a drive has been let go, its host counts as silent for the disks that may have records there. So if the other copy is unavailable too, such a disk waits, and does not open without its last writes.
That includes a power cut of the whole cluster from which one drive does not return: mend the drive, or remove it with `--force`. `tandem recover` also waits for a host that lacks a drive.
If the drive is gone for good, pass `--gone-drives` with that host. The host must answer, and it keeps its other drives and stays in the cluster.

An older copy is recognised if it lacks more than the last second or two of its host's writes, and another drive is there to show that. If all of a host's drives go back together, the host counts as
restarted, like one with a single drive. If they go back to before a drive was added, and every path can be read, a start that does not find that drive gives it up.

If no drive of a host's set is left, replace the drives and restart its daemon. The host then joins as an empty one. It does that only if every path in `flash` can be read, since one that cannot may hold its records. Otherwise it
runs without flash until you mend the drive or take it out of the list.
The same goes for a drive of an earlier set that is still listed. The host knows its present set, and the drives that were removed from earlier ones, from `drives.json` in its state directory.
If `flash` has no path that is new to the host, it also waits for an absent drive that only that file names, and leaves a removed drive's path alone. To give all earlier drives up, delete the file and restart the daemon.
