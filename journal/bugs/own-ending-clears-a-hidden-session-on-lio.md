# A host forgot that LIO may hide its session

## How it showed

A tester of arrays stalled a destage on real LIO, deleted its access list, and had a proxy close the connection. The disk waited for `disk vouch`, as it should. But it stopped waiting, and the stalled write
landed on drained data, in three cases: the disk migrated away and back, another disk of the same session migrated away, or the owner came back from a pause in which a caretaker had taken over.

## Cause

1. A host that had given a LUN up ended its own sessions without asking whether that LUN had lost its reservation. It took the unchanged window for proof, and noted the end in the socket, which all of the session's LUNs share.
2. A claim read the entry's mark only for another host or an earlier run. The same run's next claim overwrote it.

## Fix

Every ending of a run's own sessions first checks that the reservation was kept, and each LUN notes a session's end for itself. Only the claim that made a marked session may write without a vouch, once it has seen
that session end. [The design](../hidden-sessions.md#who-may-end-a-doubt) has the costs.

## Tests

| case | test |
| --- | --- |
| away and back | `giving_a_lun_up_does_not_end_the_wait…` in `crates/array/tests/iscsi_closed.rs`, and `a_disk_that_migrates_away_and_back…` in `lab/e2e/tests/arrays/closed_connections.rs` |
| a neighbour | `a_neighbours_ending_does_not_end_the_wait…` in `iscsi_closed.rs` |
| a pause | `an_owner_that_returns_from_a_pause…` in `closed_connections.rs`, and `a_runs_next_claim_waits_for_a_vouch…` in `lab/sim/tests/sessions.rs` |
