# A slow write outlived a plain PREEMPT

## How it showed

On tgt, one write was held up in the target for 20 s. The owner gave up on it after 15 s, fenced its own session and went on. The write then landed on newer data.

Found by the review of eb67427.

## Cause

A plain PREEMPT stops the loser's later commands, and nothing waited for those that were running.

## Fix

On such a target a login sends LOGICAL UNIT RESET once it holds the reservation, and goes on only after the answer. tgt gives that when every running command has ended,
even one whose session has closed. The reset is sent again after 2, 4, 8 s and so on, since tgt answers only the last of those that wait for one command.

A taker that has lost can send its reset after the winner's login. That must not end a session which has nothing to lose, so a reset is passed over, after a check of
the LUN's identity and the reservation, until the session has run a command. After that it ends the session as before, and the owner logs in again.

## Test

`without_abort_a_fence_waits_for_a_write_that_is_held_up_in_the_target`, in `crates/array/tests/iscsi_fence.rs`. `nothing_in_flight_lands_after_a_fence` now runs on tgt too.

## Cost

A login there waits for the slowest running command, and other readers of the LUN see each reset. Other targets without PREEMPT AND ABORT are untested, so the flag stays.

## Attack

Any refusal of the reset, even a passing one, was only logged, and the fence counted as done. Now that login fails and is tried again, and `disk add` refuses a target that refuses. Only "not supported"
is still passed over at a login, since a disk that 0.2.0 put on such a target could otherwise never be drained. A target that always rejects the reset with another code now keeps its disks waiting, and the note says why.
With PREEMPT AND ABORT a refused reset is still only logged: the writes have been aborted there, and waiting would never end the doubt.

The tests are `without_abort_a_fence_fails_while_the_target_rejects_its_reset` and `a_target_with_neither_abort_nor_reset_keeps_its_disks_and_gets_no_new_one` in `crates/array/tests/iscsi_errors.rs`.

## Targets that do not wait

"Not supported" is no longer passed over. A warning in a log protected nobody, and the old write could still land. A login that has preempted a disk's key on such a target now fails, and the disk's note says what to do: restart the
target, or clear the reservations once the LUN is idle. The next login finds no key, so it has nothing to wait for, and the disk can be drained and moved. That costs an operator at every reconnection, but only on a target that `disk add` has refused since 0.3.0.
The test is now `a_target_with_neither_abort_nor_reset_is_taken_only_after_its_restart_and_gets_no_new_disk`.

For a target that answers the reset too early, ending the old owner's sessions before serving was tried, and does not help. tgt accepts the new login while the old session's write is still in its drive, and the write lands afterwards:
`ending_a_session_on_tgt_does_not_wait_for_a_write_that_is_running`. Nor can `disk add` test a reset, since no initiator can make a target hold a write in its drive. Writing the block again, or reading it back, proves nothing about a write that
has yet to land. Such a target has said that its commands have ended when they have not, which is like a false sync. So the default stays a refusal, and the flag stays.
