# A full ledger passed for full flash

A tester of the limits found it with 140 disks on four hosts that had small ledgers. After one host had been away for ten seconds, every disk wrote through for good.
After a death, data kept one copy although flash was 75% free. A partner with much smaller flash did the same to its own disks.

## Cause

A host whose ledger had refused one disk said for 10 s that its flash was full. All its disks then left it for the one host that did not say so, and filled that ledger in turn. Repair passed over such hosts.

## Fix

A host now says how much room its ledger has, and that decides only which further roles it gets (`owner/member_ledgers.rs`).

| records in use, of the room | what owners do |
| --- | --- |
| from 7/8 | They add the host only to a disk that lacks a mirror. |
| from 63/64, or after a refusal | They add it to no further disk. Each asks whether the host has its entry, and drops it if not. One that has enough other members drops it anyway. |

A disk drops or adds such a standby only in one heartbeat of 32, which follows from its id. A former member stays a holder while the superblock names it, which on an idle disk was for ever. The owner now writes the superblock if that host is short of room.
No record is dropped that was not dropped before: a host still keeps the entry for as long as that lists it. An owner whose own ledger refuses a disk writes that disk through, and no other.

The room travels in the top two bits of the fullness, so the wire version stays. Release 0.6.0 takes either bit for full flash. Beside it, a ledger therefore counts as full from 7/8 on.

## Options that were not built

- One bit for "has refused" leaves the room to whoever came first. Standbys then keep a mirror out for good.
- Dropping standbys for 10 s after a refusal, as the old signal lasted, would empty the ledger, and the waiting standbys would fill it again together.
- A field at the end of a pong is invisible to 0.6.0, whose owners would then keep a mirror that acknowledges nothing.

The tests are the first three in `lab/sim/tests/full_ledgers.rs`. Each fails if an exhausted ledger reports full flash.
