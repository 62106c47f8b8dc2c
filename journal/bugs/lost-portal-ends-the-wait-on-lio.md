# On LIO, taking a silent portal away lost data

## How it showed

Found by a tester of the arrays. Destage rightly waited for a portal group that was ending a stalled session. The manual said to take such a portal away with
`disk set --portal`. The disk then drained, and the stalled write landed on the newer data.

## Cause

The wait went through the URI's present portals. It dropped the entry's lost portals, and the portal at which each of the owner's own sessions had been.

## Fix

Each old session keeps its portal, and each try reads the lost portals from the entry. If such a portal never comes back and is in a group of its own, the disk needs one `disk vouch`.

## Tests

The two tests `…at_a_portal_that_is_taken_away_on_lio` in `lab/e2e/tests/arrays/closed_connections.rs`.
