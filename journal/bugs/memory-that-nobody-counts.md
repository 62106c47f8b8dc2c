# Indexes escaped their budget, and removed disks left memory behind

A tester of migrations saw that neither host counted a migrating disk's index. A reviewer saw daemons grow with each removed disk.

## Cause

The budget added up only the indexes of claims. A shard also kept each disk's map of runs for ever, and a removed disk's cache until it aged out.

## Fix

An index that is being built, followed, kept for a destination or freed has an `IndexCharge` for as long as that lasts. A count inside `Index` was not chosen, since every write would pay for it.
Once the ledger has a disk's tombstone, the shard erases that disk's segments and drops its map (`holder/leftovers.rs`). Tombstones stay in the ledger, which bounds them.

The tests are in `lab/sim/tests/budgets.rs`. The cost is that writers may be slowed sooner in a wave of migrations, if index memory is short.
On real processes, 2,000 disks came and went, and left no flash held or cached. From the 250th on, each daemon grew by 0.7 to 1 KB a disk, which was not traced.
