# A deferred error did not stop the flush beside it

## How it showed

A target reported a lost write as a deferred error to a guest's read, or to a check of the reservation. The flush that was on its way succeeded, the drain ended, and the guest later read old data.

Found by the review of eb67427.

## Cause

A deferred error failed only the command that met it. The session went on for at least another round trip, in which the flush and its check of the reservation could finish.

## Fix

The session ends where the answer is decoded, whatever the command was and whether or not anybody still waits for it. A flush or a durable write is followed by a check of the reservation,
which then fails. The owner also stops vouching on a connection as soon as any command on it is broken, reads included.

## Test

`no_flush_succeeds_on_a_session_that_has_had_a_deferred_error` in `crates/array/tests/iscsi_errors.rs`.

## Cost

None. The host already logged in again after a deferred error.

## Attack

Two gaps were found, and each now has a test in `crates/array/tests/iscsi_errors.rs`.

**The read that had taken the error could be answered after the flush,** which was then believed. A sync now waits for every command that was at the target when it was answered
(`a_sync_waits_for_a_read_that_may_have_taken_a_deferred_error`). So on a LUN a write-through, a frame or a flush can take as long as the disk's slowest read beside it. That was not measured.

**A sector that failed only with deferred errors was never found,** since each try ended the session, and so it held the log. A deferred medium error is now given to one durable write that is on its way,
and the command that met it is sent again. That is sound because the owner doubts all that is unflushed after any write's failure. With no such write left to take it, it ends the session as before
(`a_sector_that_fails_only_with_a_deferred_error_fails_a_durable_write_and_not_its_session`).

The load of [the neighbour's case](neighbour-takes-writes-error.md#attack) then lost nothing through a portal that reports only deferred errors, under either policy.
