# On LIO, an owner wrote although it had not ended the old sessions

## How it showed

It was 0.6.0's one listed loss, found by a tester of the arrays. A write stalls in LIO's drive, and its connection closes. The next owner drains newer data, and the
stalled write then lands on that. It needed one of three things: no portal of that connection's group could be reached, LIO refused the old name, or the LUN had another
company id. A reviewer added two more from the code: a silent portal whose queue was full, and a refused `.second` name.

## Cause

Each counted as leave to write. A portal was called down by how soon its login failed, a refusal only logged a warning, and LIO was known by one prefix of the WWID.

## Fix

Only an admitted login in the session's group counts, and LIO is also known by its vendor. `disk add` refuses several groups, and `disk vouch` ends a wait that cannot end
otherwise. [The design](../waiting-for-old-sessions.md) has the options and the costs.

## Tests

In `lab/e2e/tests/arrays/closed_connections.rs`: `destage_waits_for_a_dead_owners_portal_group…`, `destage_waits_for_a_vouch…`, `lio_is_recognised…` and
`a_restarted_owner_whose_portal_group_is_gone…`. In `crates/array/tests`: `a_second_name_that_lio_no_longer_admits…` and `a_portal_group_of_lio_holds_up_writes…`.
