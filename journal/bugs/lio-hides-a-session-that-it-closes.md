# A login succeeded beside a stalled write that LIO itself was closing

## How it showed

Found by a tester of the arrays, on a target with one portal group. While a destage was stalled, the target's operator raised an access list's `cmdsn_depth`. The host logged in again
and drained, and the stalled write landed on the newer data.

## Cause

That change makes LIO close the session. `iscsi_check_for_session_reinstatement` skips a session that is being closed, so the login that should have waited returned at once.

## Fix

LIO closes a connection's socket only after its last command has ended. So a session on LIO that ends with a write unanswered now keeps its socket, and sends nothing more.
Data waits for the login, and also for that socket to close or break.

A path that has hung would never pass the close on, and one such fault must not stop destage. So the socket is given up if its portal answers no login between two that another portal
of its group does answer. That takes 4 s. A portal that has been seen to answer is never called hung afterwards.

## The socket was not enough

A second reader showed that `disk migrate --to` and `--finish` handed the disk on while the source still held that socket, and old data landed. So it did after the owner's death or
restart, and when its path failed. A path that had hung for 4 s also counted as proof, which judged by elapsed time.

The entry now has the command window of the session that last carried data, and whoever lacks the socket compares it with the window that LIO grants now. An owner that has seen
its session hidden says so there too. [The design](../hidden-sessions.md) has the argument, the costs and what is left.

## Test

`destage_waits_for_a_stalled_session_that_lio_itself_is_closing` and the tests that follow it in `lab/e2e/tests/arrays/closed_connections.rs`. `crates/array/tests/iscsi_closed.rs` has the lost
paths, and the simulator has `lio_hides_a_dead_owners_write` for `Rule::DoubtHiddenSession`.
