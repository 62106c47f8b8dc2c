# On LIO, forcing one disk off a host lost data of another

## How it showed

Found by a tester of the arrays. A target had two portal groups. While one disk's destage was stalled, its host's other disk was forced away. The first disk then drained
beside the stalled write, which landed on the newer data.

## Cause

The taker's login makes LIO stop answering the old session, and keep its socket until the stalled write ends. The owner saw its pings go unanswered, called that portal hung,
and passed over it. The code assumed that no ending could cause that.

## Fix

No portal is passed over. The owner [waits for a login in the session's group](../waiting-for-old-sessions.md), so a hung path holds up a disk that has several groups.

## Test

`destage_waits_while_another_host_ends_the_owners_stalled_session_on_lio` in `lab/e2e/tests/arrays/closed_connections.rs`.
