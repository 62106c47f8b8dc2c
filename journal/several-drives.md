# Several drives in a host, and 30 TB of flash

**This is a design.** Only what is under [What is built](#what-is-built) exists. The arguments were made by reading the code, and no simulation has
tested them. Figures are arithmetic unless they are called measured. Paths are in `crates/protocol/src` unless they name a crate.

## The problem

A host has one drive, and real hosts have two to eight. The goal is 500 disks and 30 TB on one host. Two earlier measurements stand in the way.

- A ledger has room for 4 MiB of entries at most, and every past mirror of a disk keeps its whole entry. In a scaled-down fleet the ledgers filled, and every disk wrote through, with flash under half full.
- A start reads both ends of every segment. An empty 30 TB took 14 million reads, 54 s and 2.4 GiB of memory.

All three change what is on flash, so they are designed together.

## What is a drive to the other hosts?

| option | for | against |
| --- | --- | --- |
| Concatenate the drives below `Device`, as LVM would. | The protocol does not change. | One failed drive fails all eight. A drive that comes back old hides behind the others' superblock. |
| Run one daemon for each drive, in one fault domain. | It needs no code. | A disk has only one drive's space, and loses its local cache with that drive. Cores and links multiply. |
| Make each drive a holder in the entry. | A takeover knows exactly which drive it lacks. | Write sets, answers and the replica map are all keyed by host. Two copies on one host become possible, and entries grow up to eightfold when the ledger is already too small. |
| Pool the drives, and change the flash id whenever the set changes. | It needs no new message. | Another id means *lost* to `takeover/verdict.rs`, and a missing drive must be *silent*. A run cannot change its identity, so adding a drive would need a restart. |
| Pool the drives under one flash id, and let a holder say that its answer is partial. | Entries, identities and the volume's superblock do not change. | The host must know for certain which drives it should have. **Chosen.** |

## The design

The flash id now names a host's **set** of drives. Each drive's superblock also has a **drive id**, in bytes that are reserved today. Zero means that it equals the flash id.

The **roster** lists each drive's id, stage and last path, and the serial number of the last ledger frame that it is known to have. It is a record in
every ledger frame, and the host's record in etcd has a copy of the stages. A ledger without one has a roster of its own drive.

| stored stage | meaning |
| --- | --- |
| member | It may have records. |
| given up | The operator has said that it will not return. A takeover may still have to know that it had records. |
| removed | Nothing depends on it. Its id is never used again. |

A stage only rises. So rosters merge by taking every drive at its highest stage, at a start and in a recovery alike.

While a host runs, each member has today's state machine (`holder/device.rs`): working, suspect or failed. A missing, old or replaced drive is
`Failed(NotOpened)`, with the reason kept only for the operator. A member is **unread** until this run has read its ledger and its segments, which is today's `recovered` flag.
There is no stored state for adding, draining or rebuilding.

A holder's inventory gains two fields, in a new kind of reply:

- `away_until`: the end of the disk's last needed record that this run knows to be only on a failed member.
- `has_unread_drive`: some member is unread, so earlier runs may have stored anything there.

The top five bits of a `SegmentId` say which drive it is on. That number lasts for one run and is never stored. `FlashOp` keeps its one offset, and the driver
routes by it to a `Flash` for each drive, so a hung drive fills only its own windows. All drives of a set have the first one's sector and segment sizes.

### Four rules

1. A drive takes no record until a roster that lists it is durable on it, and on at least one earlier member.
2. A ledger frame is durable once every working member has it, and there is at least one. A member that returns gets a snapshot before it works again.
3. A start makes a new flash id only if every configured path can be read, and none has an intact member. Otherwise a blank drive beside a late one would turn *silent* into *lost*.
4. A run merges etcd's copy of the roster before it stores a record.

They give the property that the rest depends on: **a host that has read every member of its merged roster has seen every drive that may have its records, except those given up.**
Suppose that some drive with records is not in that roster. Follow rule 1 back from it, through the members that recorded each addition, to the set's first drive, which every roster has.
Somewhere on that chain, a drive in the roster recorded one that is not. If it is a member, it was read, and the merge has the other. If it was removed while it worked, its ledger had passed to the
rest by rule 2. So it was given up, or it has gone back in time.

Rule 4 covers the first case. Without it, drive B could be given up, come back alone after a restart, and take records. A third start with only A would then call itself whole.
If etcd has been restored as well, or in the second case, the host is no worse than one with old flash today. Takeovers already allow for that in any member that has restarted.

## Why each promise holds

### Any drive gives any disk space and bandwidth

There is one pool of segments, with a free list for each drive. A new segment comes from the working drive with the least work queued. A record's position says nothing of where it is, so nothing
outside the holder changes. A disk has one open segment for new writes, so it moves to another drive every 4 MiB, and uses one or two at any instant.
Striping single records was rejected: it would break up the runs that keep a holder's memory small, and the batches that share a write.

### Two copies are never on one host

Copies are counted by host, and `Entry::set_write_set` asserts it. Drives do not appear there. A record on two drives of a host is one position in one inventory.

### A drive fails

The store stops offering that drive's runs, but remembers them, and the host raises its damage count. Every owner then takes a new inventory, and repairs exactly what has gone. That is the
path that rot takes today. The host reports the best state among its drives, and its fullness over the working ones, so it stays in its write sets. A write that was in flight is not acknowledged, and is sent again or hedged.

Four places would be wrong if they were left as they are:

| place | what would happen | change |
| --- | --- | --- |
| `Node::has_copy` | A repeated record would be acknowledged because a failed drive has it. | Only working drives count. A suspect drive still serves reads, but its runs go into `away_until`, not `have`. |
| `Owner::out_of_reach` | A complete inventory without the record makes a hole, so a guest would get an error for data that may return. | A partial holder is also among the silent. |
| `Owner::next_entry` | A holder whose records are all on the failed drive would be dropped, and never asked again. | A partial holder stays while any of the log is short of copies. |
| `Store::refill_pool` | An overdue write could land in a reused segment. | A drive's segments stay out of use until it has finished all its old work, in every shard. |

If the drive works again, its runs are offered again and the damage count rises. That is safe at any later time, because a position always means the same bytes, and the entry's voids exclude a tail that was not adopted.

### Silence in a takeover

What a partial holder *has* always counts. What it *lacks* proves nothing.

| in `takeover/verdict.rs` | change |
| --- | --- |
| `out_of_sight` | A member is silent if `away_until` is past the end that was found. It is also silent if it has an unread drive, and the write set names an earlier run of it. |
| `may_return` | It is true for a holder with an unread drive, or with `away_until` above the watermark. So the disk waits, and `--accept-loss` is refused. |
| `has_stayed_idle`, `acknowledged_at_most` | A member that is silent by the first row is not whole, and not intact. |
| `unheard_witnesses`, `is_owner_unheard` | A later run with an unread drive does not vouch with its ledger, since the newest frames may be on that drive. |

An acknowledged record that a member does not list is on a drive that this run has read, or on one that it has not. In the first case `away_until` covers it. In the second an earlier run stored it.
If the write set names the present run, the swap that listed it raised the entry's commit point past all that earlier runs helped to commit, and a takeover must reach that point.
So the silence ends by itself for each disk, when its owner lists the new run or commits past the failed drive's records. No list of each drive's disks has to be stored.

Counting a missing drive as `incomplete`, like an unreadable sector, would need no new field. But that counts as harmed, which lets a takeover believe the restarted members,
and [eighty-eight-seeds.md](eighty-eight-seeds.md) shows how that loses writes. The price of silence is that a power cut which also kills a drive needs an operator for the disks that were being written. It does today too, but eight drives make that eight times as likely.

### Silence in a recovery

A start merges the members' ledgers disk by disk, and does not pick the copy with the highest serial number: two runs may each have had only one of the drives. It takes the record with the later position,
the higher counter, every doubt, and the later freeze. If the later record does not follow from the earlier, two histories have met, and the disk gets a doubt.

A host with an unread member reports `LedgerHealth::Unreadable`, and `recovery/survey.rs` already waits for such a host. That is for all disks, since the unread ledger may be the only one that knows of some disk.
A drive that failed after it was read hides no frame, so its host is heard. The takeovers that follow deal with its records.
`recover --gone` on a partial host gives up only its unread drives. Giving up an unread drive calls `Table::allow_for_lost_frames`, and puts the host among `Survey::replaced_since`.

### A drive is missing, or comes back changed

A start opens the configured paths, and the last paths in the rosters that it finds. It goes by ids alone.

| what it finds | what it does | why that is safe |
| --- | --- | --- |
| a member at another path | It uses it, and notes the path. | Nothing stored depends on paths or their order. |
| no drive with a member's id | It runs on the others, and reads that one if it turns up. | The member is unread. Taking its path out of the config does not change that. |
| a member whose last frame is older than another drive knows it to have | It leaves it untouched and unread. | It is old, and its newer self may yet return. A drive that only missed frames while it was failed is not old, because nobody noted those. |
| a blank drive at a configured path | It adds it under a new drive id. | The member that was there stays unread until it is given up. |
| a member that was partly erased | It adds it under a new drive id, with the records that still verify. | The old id stays unread, and no erased drive gets its identity back. |
| a drive that was given up or removed | It ignores it. `host drive add` gives it a new id, and keeps its records. | One of those may be the last copy. |
| two drives with one id, or drives of two sets | It refuses to start, and names both paths. | Only the operator knows which is meant. |

An old drive is noticed only if it is older than the last ledger frame, and a drive that knows this is present. Otherwise, and if all drives go back together, the host counts as restarted, as it does today.
Noticing every case would take a second flash write for each record.

### Adding and removing under running guests

**Add** formats the drive on another thread, writes the roster by rule 1, and then puts the segments in the pool. After a crash, a drive of this set that no roster lists has no records, and the start finishes adding it.
If no member works, rule 1 cannot be kept, so the command refuses, and the host must restart with new flash.

**Removing a drive that can be read** takes its free segments out of the pool, closes its open ones and drops its cache. Its needed records are then appended to the other drives, as repair's are.
The old copy stays mapped until the new one is durable, so the inventory never shrinks and no other host takes part. If there is no room, the removal waits for destage, and says so.
It ends with the stage *removed*, on that drive too. A crash before that leaves a member with some duplicate records, which `Store` already handles, and the command is run again. The last member cannot be removed.
Having the owners repair instead would need a state "readable, but does not count" for each range, on the wire.

**Removing a failed or missing drive** waits until every disk that lists this host has all its copies without it, and then gives the drive up. Forcing it skips the wait.
From then on the host answers with `damaged_until` and `incomplete` in place of the two new fields, so a takeover counts it as harmed, and can report a loss.
The stage cannot go straight to *removed*: after a restart the host would pass for whole, and a second loss would go unreported. A later start raises it once `outlive_earlier_runs` returns.

### A host from 0.3.0 gains a second drive

Its drive is already a set of one: the drive id is zero, and the ledger has no roster. No record moves, and the flash id in every entry stays right.

0.3.0 would take one drive for the whole set. So a second drive is refused until `upgrade commit`, and until the first drive's superblock has been raised to a version that 0.3.0 refuses.
The second is formatted at that version. Before the commit, a host with a list in `flash` uses only the formatted drive, or the first if all are blank.
The same holds for any release that lacks rosters. **If format 2 is released without them, they need format 3.** Reserving fields beforehand would not help.

## The ledger

A host's ledger has a record for each disk that lists it, which is about its own disks times the holders of each. An entry has about 1 KiB, and 40 bytes more for each holder.

| holders of each of 500 disks | needed | today's room |
| --- | --- | --- |
| 25, which is every partner | 24 MiB | 4 MiB |
| 8 | 5.1 MiB | 4 MiB |
| 4 | 2.3 MiB | 4 MiB |

**Bounded holders.** A fixed bound is too high for that ledger, or else needlessly slows the repair of a host with a few large disks. So the bound follows from the room: an owner spreads its disks only so far
that a ledger like its own would be half full. At the bound, a disk rotates among the holders that it has. A member that has failed or is full is still replaced by any partner. So the bound changes only whom an owner prefers, and safety does not rest on it.

**Its size.** The cap rises from 32 MiB to 256 MiB, which a drive of 1 TiB reaches, and which has room for 32 MiB of entries. Every drive has a whole copy, so the smallest sets the limit, and `add` refuses a drive that is too small for the present records.
The size must be stored in the superblock, because today it is computed from the number of segments.

A first drive is formatted before its host knows the cluster's format, so 0.3.0 must be able to open it. Formatting therefore only leaves the room, after the small ledger, with a guard at its end.
The ledger grows when the superblock is raised. It grows at least twofold or not at all, so all old frames lie in its first half, and the next snapshot goes to the second.

A drive that 0.3.0 formatted keeps its small ledger, which the bound makes enough. Growing it into the last segments, or keeping the ledger in ordinary segments, would each add a migration that can be cut short.

## A start that reads only what may be needed

30 TB is 7.2 million segments. The goal is 5 s with 13% of them dirty.

| option | reads | verdict |
| --- | --- | --- |
| Read everything, on all drives at once. | 14 million | Eight drives at 500,000 a second need 3.6 s, but the measured rate is 260,000 for the host. |
| Checkpoint the whole table of segments. | a few hundred MB | It is a second account of what is on flash, with a log of changes since. It would list records that have been erased meanwhile. |
| Keep a bit for each zone of 1 GiB. | up to 14 million | Eviction scatters needed segments, so soon every zone has one. |
| Keep a bit for each segment: "may be needed". | 1.9 million | **Chosen.** The segments remain the only account. |

The map has 112 KiB for a drive of 3.84 TB, in pages with a checksum and the drive id, beside the ledger. A page that does not verify counts as all ones.
So a torn write costs only time, and a drive from 0.3.0, which has no map, is read whole as it is today. The map is written only while the superblock is raised, and is erased before that version falls.

- A segment's bit is durable before the pool hands it to a log. The pool sets bits a few hundred segments ahead, so no small write waits. `Store::recycle` must then take logs' segments only from the pool, and a single shard needs a reserve too.
- A bit is cleared, at leisure, once its segment is closed and released. From then on it could have been overwritten anyway. An open segment keeps its bit, because its next record makes it needed again.

So every needed record is in a segment whose bit is set, and `identify` judges those as it does today, erasures included. The rest are read in the background, for the saved cache.

At the measured rate, 1.9 million reads still take 7 s. The goal also needs each drive to have its own 32 reads in flight. Memory needs another change: each shard has a `Segment` for every segment of the host, and should have one only for those that it holds.

## Open questions

- A suspect drive's runs are left out of `have`, but today a takeover may adopt records from suspect flash. To keep that, the reply must list those runs apart. Otherwise a drive that has gone read-only, with the last copy, makes its disk wait.
- A saved cache refers to segments that the background pass has yet to read. Either a clean shutdown sets their bits and the start is slow, or the restore waits for that pass.
- The index of 30 TB needs about 80 GB, against a budget of 12 GiB. That changes nothing on flash, and is not designed here.

## What is built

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
