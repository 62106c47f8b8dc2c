# A recovery left out disks that were in use

## How it showed

etcd was lost, and `tandem recover` succeeded without some disks, whose guests then waited for ever. No write was lost. There were three ways to it.

1. A host whose ledger was full went on taking new disks, and then restarted. This showed on real processes, with every ledger intact.
2. A host took a new disk while its flash was too slow to write or read the ledger, and then restarted. These were the simulator's seeds 310077508, 90616792, 90712244 and 90929939. In another the disk was only claimed, and never opened.
3. A write-through disk has no mirror, so only its owner's ledger had it, and that flash was lost with etcd. The promises cover the loss of one host's flash. The simulator's excuse had hidden this.

Found by the review of eb67427.

## Cause

When a ledger refuses an entry, the volume's superblock stands in for it. But a recovery learns of volumes only from ledgers, and nothing saw to it that any ledger had a disk, let alone two.

## Fix

It is all in `disk/ledgers.rs`.

- `Rule::LedgerBeforeFirstClaim`: a command that would make a disk's first claim waits until some ledger has the disk. If the host's own does not take it, partners are asked, and then any live host. (A first version asked only partners, and seed 420011224 had its only working flash in the same fault domain.) After 10 s the command is refused with `no-ledger`, and nothing has changed.
- `Rule::TwoLedgers`: an owner that lists no mirror asks a partner to record the entry, in each epoch, and again when that partner restarts or stops answering. The first attach of a write-through disk asks before it serves.
- A host whose ledger has no room refuses `disk attach` and a migration, with `ledger-full`. `host failover` is not refused, since other ledgers have those disks.

An owner does not wait for the second ledger, because a host without peers must still write through. So a disk that has only ever been served by a host that was cut off is in one ledger.
If that is lost too, `tandem recover` names the host, and says that its disks are not listed.

## Test

`a_disk_that_no_ledger_has_is_used_and_left_out` and `a_disk_that_one_ledger_has_is_lost_with_it` in `lab/sim/tests/rules`, and `lab/sim/tests/ledgers.rs`.
The first case now ends at the attach that is refused: `a_host_whose_ledger_is_full_refuses_disks_and_a_recovery_finds_all_that_it_took`.

`flash_that_was_away_during_a_recovery_is_named_and_halts_nothing` in `lab/e2e/tests/recover.rs` relied on the third way to get a disk that only one ledger has.
It now attaches that disk while the other hosts are down. Its checks are the same.

## Cost

There is a new request between hosts, in wire version 6. A disk without mirrors costs a partner one read of etcd and one write of its ledger in each epoch, and takes room in that ledger until other disks need it.
A host with no working flash and no peers cannot attach a new disk.

## Attack

On real processes, one host took write-through disks until it refused one with `ledger-full`. It still attached its own disks, also after a restart, and `attach --force` gave it a dead host's disk of which it was a holder.
Its flash was then lost with etcd, and the recovery left out 2 of its 171 disks. A partner has no role in such a disk, so it drops that record first when it needs room, and the owner never heard of that. Nor would
asking again have helped: a partner offered an entry to its ledger only when it read a new version.

Such a record now ranks with those of detached disks, which go late. The owner asks again every five minutes, and the partner offers the entry each time. That costs a partner one read of etcd for each such disk. The test is
`a_partner_that_has_dropped_a_disk_for_want_of_room_records_it_again` in `lab/sim/tests/ledgers.rs`. A disk can still be in one ledger for those minutes, or for longer if its partners' ledgers have no room for all
that is asked of them. `tandem recover` then names the missing host, and says that its disks are not listed.
So the case above, which is over in under a minute, still left out two disks. [A partner now keeps such records](full-partner-ledger-drops-disk.md).
