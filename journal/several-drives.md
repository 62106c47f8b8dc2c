# Several drives in a host, and 30 TB of flash

This entry covers what several drives mean to a holder, to owners and to a takeover. [drive-roster.md](drive-roster.md) covers how a host knows which drives it has.
The design was first argued on paper, and the last sections say where building it changed that. Figures are arithmetic unless they are called measured. Paths are in `crates/protocol/src`.

## The problem

A host had one drive, and real hosts have two to eight. The goal is 500 disks and 30 TB on one host. Two earlier measurements stood in the way.

- A ledger had room for 4 MiB of entries at most, and every past mirror of a disk kept its whole entry. In a scaled-down fleet the ledgers filled, and every disk wrote through, with flash under half full.
- A start read both ends of every segment. An empty 30 TB took 14 million reads, 54 s and 2.4 GiB of memory.

All three change what is on flash, so they were designed together.

## What is a drive to the other hosts?

| option | for | against |
| --- | --- | --- |
| Concatenate the drives below `Device`, as LVM would. | The protocol does not change. | One failed drive fails all eight. A drive that comes back old hides behind the others' superblock. |
| Run one daemon for each drive, in one fault domain. | It needs no code. | A disk has only one drive's space, and loses its local cache with that drive. Cores and links multiply. |
| Make each drive a holder in the entry. | A takeover knows exactly which drive it lacks. | Write sets, answers and the replica map are all keyed by host. Two copies on one host become possible, and entries grow up to eightfold when the ledger is already too small. |
| Pool the drives, and change the flash id whenever the set changes. | It needs no new message. | Another id means *lost* to `takeover/verdict.rs`, and a missing drive must be *silent*. A run cannot change its identity, so adding a drive would need a restart. |
| Pool the drives under one flash id, and let a holder say that its answer is partial. | Entries, identities and the volume's superblock do not change. | The host must know for certain which drives it should have. **Chosen.** |

## What was built

The flash id names a host's **set** of drives, and each drive has a **drive id** too. The **roster**, in every frame of the ledger, gives each drive a stage, which only rises.

| stage | meaning |
| --- | --- |
| member | It may have records. |
| given up | The operator has said that it will not return. A takeover may still have to know that it had records. |
| removed | Nothing depends on it. Its id is never used again. |

A drive takes no record until an earlier member durably lists it. That gives the property that the rest depends on: **a host that has read every member of its merged roster has seen every drive that may have its records, except those given up.**
Suppose that some drive with records is not in that roster. Follow the members that recorded each addition back to the set's first drive, which every roster has.
Somewhere on that chain, a drive in the roster recorded one that is not. If it is a member, it was read, and the merge has the other. If it was removed, a remaining member recorded that, with all that it knew.
So it was given up, or it has gone back in time. The copy of the stages in etcd covers the first case. In the second, the host is no worse than one with an old copy of its only drive, which takeovers already allow for in any member that has restarted.

While a host runs, each drive is working, suspect or failed (`holder/device.rs`), and the host reports the best of them. A member is **unread** until this run has read its ledger and its segments.
`holder/status.rs` turns all of that into a few sets of drives, of which each shard keeps a copy. The damage count rises with any change that could alter an inventory, so owners ask again, as they do after rot.

A holder whose drives differ adds **caveats** to its inventory, in a new kind of reply. A host with one drive never has any, so 0.3.0 is never sent that reply.

| caveat | meaning |
| --- | --- |
| `suspect` | These records can be read, but are only on a suspect drive, and so are not copies. |
| `away_until` | This is the end of the last needed record that is only on a failed drive. |
| `has_unread_drive` | Earlier runs may have stored anything on some drive. |
| `has_given_up_drive` | The ledger may lack its newest frames. The inventory is then also `incomplete`, as after unreadable sectors. |

### Space and bandwidth

The top five bits of a `SegmentId` say which drive it is on. That number lasts for one run. Each drive has its own free segments, cache, quarantine and backlog (`holder/space.rs`).
A shard opens segments on the drives in turn, in proportion to their sizes. A drive that is slow, or has 1 MiB more waiting than another, loses its turn. On large drives a log now goes [by stripes](stripes.md) instead.
A disk has one open segment for new writes, so it moves to another drive every 4 MiB. In the simulator, one disk's 750 records fell within a tenth of 250 on each of three drives.

Striping single records was rejected: it would break up the runs that keep a holder's memory small, and the batches that share a write.

Copies are counted by host, so two are never on one. A record that is on two drives of a host is one position in one inventory, and is mapped to the better drive.

### A drive fails

The store stops offering that drive's runs, but remembers them. Owners repair exactly what has gone, often onto another drive of the same host, which stays in its write sets.
If the drive works again, its runs are offered again. That is safe at any later time, because a position always means the same bytes, and the entry's voids exclude a tail that was not adopted.

| rule | what happens without it, in its story |
| --- | --- |
| `CountOnlyWorkingDrives` | The holder answers a repair by saying that it has the record already, on its dead drive. |
| `SuspectDriveIsNoCopy` | Nothing is repaired until the suspect drive dies. |
| `WaitForAbsentDrive` | A guest gets an error for data that returns ten seconds later. |
| `KeepPartialHolder` | The holder is dropped from the entry, and is not asked when its drive returns. |

### Silence in a takeover

What a partial holder *has* always counts. What it *lacks* proves nothing.

| in `takeover/verdict.rs` | what it does | rule |
| --- | --- | --- |
| `out_of_sight` | A member is silent if `away_until` is past the end that was found. | `FailedDriveIsSilent` |
| | It is also silent if it has an unread drive, and the write set names an earlier run of it. | `UnreadDriveIsSilent` |
| | It is harmed if it has given up a drive that may have had such records. | `GivenUpDriveIsLost` |
| `may_return` | It is true for a holder with an unread drive, or with `away_until` above the watermark. So the disk waits, and a loss cannot be accepted. | `AbsentDriveMayReturn` |
| `has_stayed_idle`, `acknowledged_at_most` | A silent member does not show that a record was never written. | |
| `unheard_witnesses`, `is_owner_unheard` | A later run that lacks a drive does not vouch with its ledger, since the newest frames may be on that drive. | |

An acknowledged record that a member does not list is on a drive that this run has read, or on one that it has not. In the first case `away_until` covers it. In the second an earlier run stored it.
If the write set names the present run, the swap that listed it raised the entry's commit point past all that earlier runs helped to commit, and a takeover must reach that point.
So the silence ends by itself for each disk, when its owner lists the new run or commits past the failed drive's records. No list of each drive's disks has to be stored.

Counting a missing drive as `incomplete`, like an unreadable sector, would need no new field. But that counts as harmed, which lets a takeover believe the restarted members,
and [eighty-eight-seeds.md](eighty-eight-seeds.md) shows how that loses writes. The price of silence is that a power cut which also kills a drive needs an operator for the disks that were being written. It did with one drive too, but eight make that eight times as likely.

### Removing a drive

Both ways are in `holder/removal.rs`, and neither stores anything before its last step. After a crash, the command is run again.

**A drive that can be read** takes no new records, and its needed ones are appended to the other drives, at the rate of a repair (`MoveBeforeRemoving`). The old copy stays mapped until the new one is durable,
so the inventory never shrinks and no other host takes part. Meanwhile the host's fullness is taken over the drives that stay, which hurries destage if they are too small.

**A drive that cannot** is left to the owners (`RepairBeforeRemoving`). The host waits until no write set names an earlier run of it, and every owner says that its log has all its copies.
That is not yet enough. Repair may have put the copies on holders outside the write set, and after a restart this host would not know that it lacks them. So it also waits until the entry's commit point is past them, and an owner that is asked records its commit point.

## Where building changed the design

| the design | what was built, and why |
| --- | --- |
| A suspect drive's records were left out of the inventory. | They are listed, with a caveat. Otherwise a drive that had gone read-only with the last copy would make a disk wait, where a host with one such drive lets it open. |
| One pool and one order of eviction served all drives. | Each drive has its own. Every shard needs an empty segment of a suspect drive for the write that ends its probation, and a pool that only working drives refill would have none. The cost is that a cache may be evicted on one drive while a new drive still has free space. |
| A new segment went to the drive with the least work. | Drives take turns by size. Drives often have no work at the moment of choice, and that rule says nothing of their sizes. |
| A partial holder stayed in the entry while any of the log was short of copies. | It stays until the watermark passes what it may have. That is the existing rule for a holder that is down, so it needed no new condition. |
| A drive was given up before it was removed. | Only `--force` does that. See [drive-roster.md](drive-roster.md). |
| An operation's offset said which drive it was for. | The action names the drive, and offsets mean what they did. |

Reads go round all of a host's drives while any one is slow. Deciding for each piece would save some reads from peers, and would put a look-up on every hit.

## What it costs

The aim was that a small write should cost no more, and that was missed by 2%. These are the instructions for one mirrored write of 4 KiB, on the owner and the mirror together, each with one drive.
They were measured with Cachegrind on a release build of the harness in `crates/protocol/tests/write_path.rs`, as the difference between 10,000 writes and 50,000. They include the harness, checksums and copies, but no I/O. Latency was not timed.

| | instructions |
| --- | --- |
| before several drives | 28,861 |
| as first built | 29,815 |
| with the look-up of a segment and the host's health inlined | 29,502 |

In the first build, looking up segments by drive took about 500, and summing the fullness over the drives 300. A write has no new lock, allocation, message or flash operation.

A shard used to have a table entry of over 100 bytes for every segment of its host. It now has a pointer for each, and an entry only for those that it has. For an empty 30 TB that is 57 MB a shard.

## What the simulator found

Two seeds in five give each host one to four drives. Single drives fail, refuse writes, stall, slow down, lose their superblock, go missing at a start, die, come back old and are removed, among all the other faults.

In 7,000 seeds, with 11,384 faults of single drives, it found two things.

- `host drive remove` waited for ever on a host whose drives had all failed, because none could record the removal. It is now refused.
- One seed reported a loss. The simulated operator had passed `--gone` to a recovery for a host that had lost one drive, while that host was down. That retires all of the host's flash, and an owner later dropped it as a holder of a needed copy.
  A real daemon stops when its flash is retired, and the simulated one runs on. The first remedy was a warning in the manual, which left the trap in place. A lost drive now has its own option, `--gone-drives`, which retires nothing and still waits for a silent host.

Two stories did not fail as expected without their rules. The one for `UnreadDriveIsSilent` had two hosts, and lost nothing until it was given a standby as well. Without `KeepPartialHolder`, the disk waits for ever, and reports no loss.

## A start that reads only what may be needed

This is off by default, because [an old map can hide records](bugs/old-skip-map-hides-records.md).

30 TB is 7.2 million segments. The goal is 5 s with 13% of them dirty.

| option | reads | verdict |
| --- | --- | --- |
| Read everything, on all drives at once. | 14 million | Eight drives at 500,000 a second need 3.6 s, but the measured rate is 260,000 for the host. |
| Checkpoint the whole table of segments. | a few hundred MB | It is a second account of what is on flash, with a log of changes since. It would list records that have been erased meanwhile. |
| Keep a bit for each zone of 1 GiB. | up to 14 million | Eviction scatters needed segments, so soon every zone has one. |
| Keep a bit for each segment: "may be needed". | 1.9 million | **Chosen.** The segments remain the only account. |

[skip-map.md](skip-map.md) records what was built.

## The index's budget

The index of 30 TB needs up to 88 GB, and its budget was a fixed 12 GiB.

| option | verdict |
| --- | --- |
| Leave it to the operator. | A host would slow its writers with most of its flash empty, and adding a drive would gain nothing. |
| Take a 256th of the flash. | On a machine with little memory, the kernel would kill guests where the daemon should have slowed them. |
| The same, up to a quarter of the machine's memory, and never below 12 GiB. | **Chosen.** Nothing changes for a host with up to 3 TB, or with up to 48 GiB of memory. |
| Index clean data more coarsely. | It would save memory, which this does not. It was not tried. |

A failed drive counts until it is removed, since the index does not shrink when one fails. No index of that size has been filled.

## The ledger, and the way to a drive

A host's ledger has a record for each disk that lists it, which is about its own disks times the holders of each. An entry has about 1 KiB, and 40 bytes more for each holder.
For 500 disks that is 24 MiB with 25 holders each, 5.1 MiB with 8, and 2.3 MiB with 4. A fixed bound on holders would be too high for a small ledger, or else needlessly slow the repair of a host with a few large disks. So the bound follows from the room.

### One way to a drive

Five files read and wrote flash with their own system calls: `superblock.rs`, `marks.rs`, `foreign.rs`, `format.rs` and `inspect.rs`, in `crates/runtime`. They now take an `Access`, which runs operations on a `Device` and waits for them.
The thread that watches the flash had its own such type, and now shares this one.

Opening could have used the shards' kind of device. But direct I/O needs the sector size, which is in the superblock, and a drive with the wrong size must be read in order to be refused.
So there is one more kind, `Blocking`, which makes the same system calls as before. Allocating, discarding and labelling a file move no data, and still use the file itself.

### Bounded holders

An owner adds up its disks' ledger records, once for each holder (`Table::is_spread_far_enough`). From half of the room on, it prefers a disk's present holders when it replaces a member, unless they are 80% full.
The budget is the host's and not each disk's, so one busy disk among idle ones still spreads. Nothing that is stored or sent changes.

Measured once each, on debug builds: 27 real hosts with 25 disks and an eighth of the usual ledger, where every disk changes a mirror in each round and nothing is destaged.

| | rounds | holders a disk | fullest ledger, of 512 KiB | disks writing through, of 675 |
| --- | --- | --- | --- | --- |
| unbounded | 24 | 13.1, and rising | 500 KiB; three hosts refused records | 124 |
| bounded | 34 | 8.3, from round 13 on | 265 KiB | 0 |

The cost is that fewer hosts can help to repair one disk of a dense host. That has not been timed. Its many disks still spread over all of its partners.
The owner goes by its own ledger, so a partner with far smaller flash can still fill, and an owner without flash has no bound.

The first test asserted only that write sets stayed whole, and passed without the bound. It now also counts a ledger's records: 130 with the bound, and 260 without.

## Limits of erasing, of the ledger and of a start

The manual of 0.6.0 leaves these details out.

Its flash is too small for the number of disks that it has a role in: 32 MiB has room for about 120, 128 GiB for 4,000, and 512 GiB for 16,000. The host
says that it is full, so others stop mirroring to it and its own disks write through, until 10 s after it has fewer. It refuses `disk attach` and migrations of further disks, apart from a small reserve for a host with few disks of its own. Move disks away.

Every past mirror that still has a disk's dirty data keeps its entry. So once a host's disks have enough holders to fill half of a ledger like its own, they rotate among the holders that they have.
A host with much smaller flash than its partners can still run out of room.

A disk without mirrors is also recorded by one of its host's partners, which give up to three quarters of their ledgers to that. If none has room, the first attach of a write-through
disk is refused too. A disk that is in use goes on, and its host logs that a partner's ledger is full.

The host copies the records that it still needs to its other drives and verifies them there, and the command returns when nothing depends on the drive and the daemon has closed it, or has found in 30 s that it cannot. If the others are too full, it waits for destage.
If you interrupt it, the drive stays in use. The last working drive cannot be removed, and the host first tests with a write that another still works.

A working drive with damaged records waits in the same way for those records. There `--force` moves the intact ones first.

A self-encrypting drive does the same in its controller: add `--hw-opal-only` to `luksFormat`, with cryptsetup 2.7 or later. Tandem's tests cover neither of these, and their cost has not been measured.

The gaps cost up to 3.5 KiB for each write, so a lone write of 4 KiB takes 8 KiB of flash in place of 4.5. The host also keeps each write's place in memory, which the index's budget does not count, and repair copies from such a drive one write at a time.

All drives are opened and read at once. A start reads both ends of every segment, which is 480,000 reads for each TB.

- A block device gets three quarters of its `queue/nr_requests` at once, so that a daemon can exit while it hangs. A hung file system or device-mapper target can still keep a daemon from exiting.
