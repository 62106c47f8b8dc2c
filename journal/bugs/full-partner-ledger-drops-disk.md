# A partner dropped the second record of a disk

## How it showed

A host took write-through disks until its ledger was full, which filled its one partner's too. The partner then took disks of its own, and dropped some of the host's records for room.
The host's flash was lost with etcd, and `tandem recover` left those disks out. No write was lost.

Found by a tester of [the fix for full ledgers](recover-omits-disks-of-full-ledger.md#attack).

## Cause

A partner has no role in such a disk, so its ledger could drop the record that it had just vouched for. The owner never heard of that.

## Fix

A partner that records a disk goes on watching its entry, and a ledger never drops a disk that is watched. It stops when the disk has a mirror, is detached, or has not been asked
for in ten minutes. The owner asks every five, and at once when the partner restarts.

So that a host cannot be shut out by its peers, such records get at most three quarters of a ledger. Beyond that the partner says that it is full, and the owner asks the next. If none has
room, the first attach of a write-through disk is refused.

A disk that is in use already is never refused for this, since a fail-over must go on. If it moves to a host whose partners are all full, that host logs a warning and keeps asking.

## Test

`a_partner_that_takes_disks_of_its_own_keeps_all_that_it_has_recorded_for_a_peer` in `lab/sim/tests/ledgers.rs`.

`a_host_whose_ledger_is_full_refuses_disks_and_a_recovery_finds_all_that_it_took` now has three hosts, with the same steps and checks. With two, the partner's refusal
comes before the host's own ledger is full, which is what that story is about.

## Cost

A partner has a watch in etcd for each such disk, and writes its ledger when the entry changes, as a mirror does. It may also become the disk's caretaker. Wire version 6 has a new reply.

## Attack

A mirror that had no more room for peers' disks said so for a disk of which it was the mirror, [which then waited for ever](recover-brings-disk-back-detached.md#attack) if its superblock was refused. That is mended.
