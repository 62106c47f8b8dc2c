# A repeated `host failover` forgot its moves with etcd

## How it showed

A dead host's disks were failed over, and etcd was then lost and recovered. The same command exited 0 and listed none of them.

The review of eb67427 listed it from the project's own documents; who first found it was not recorded.

## Cause

The command finds those disks by a list in the host's record. No ledger has that record, so `tandem recover` could not rebuild the list.

## Fix

The swap that takes a disk from a dead host notes that host in the entry, which the ledgers have. Before a recovery opens etcd, it puts each such disk back on
that host's list. The note is no part of the log's state, and no host reads it.

An entry keeps its last four such hosts, and drops one when the disk returns to it. It cannot say whether the host has started since, which clears the list. So after a
recovery the list may also have disks that left the host at an earlier death. They are shown as `moved earlier`, at their present addresses, which is true.

## Test

`a_repeat_says_where_the_disks_went_although_etcd_has_been_lost_since` in `lab/e2e/tests/failover.rs`.

## Cost

The entry has a new field, `failed_over_from`. A recovery reads all entries once more.
