# An earlier disk's fail-over counted for the next disk at its LUN's number

## How it showed

Found by a tester of the arrays. A disk failed over to a host and was removed, and a new LUN got its number. When the new disk failed over to the same host, that host ended no session.
On LIO, the dead owner's stalled write then landed on drained data.

## Cause

A host keeps a history for each LUN's address, and forgot the time of its first fence only when the epoch's number changed. Every new LUN counts from the same epoch, so the logins of
the first fail-over seemed to follow the second one's fence. That held on every kind of iSCSI target.

## Fix

The fence and the requests belong to a disk and an epoch. The sessions that were cut short stay with the address, since their writes can land whichever disk is there. It costs nothing.

## Test

`an_ending_for_a_luns_earlier_disk_does_not_count_for_its_next_in_the_same_epoch` in `crates/array/tests/iscsi_sessions.rs`.
