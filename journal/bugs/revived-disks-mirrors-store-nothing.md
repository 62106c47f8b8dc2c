# The mirrors of a revived disk acknowledged writes without storing them

## How it showed

Found by a tester of the core. A disk was removed, its tombstone left the ledgers, and a recovery of etcd brought it back. Its new writes had one copy although `status` said otherwise, and its owner's death lost them.

## Cause

A holder's store kept the highest watermark that it had seen for a disk, and a tombstone's is past every position. A holder need not store what lies below the watermark.

## Fix

The store's watermark goes down with that of the entry in force. The records above it that the host still has are held again, as a restart would hold them. That covers any recovery that brings back an earlier watermark.

## Test

`a_removed_disk_is_revived` in `lab/sim/tests/rules/forgotten_disks.rs`.
