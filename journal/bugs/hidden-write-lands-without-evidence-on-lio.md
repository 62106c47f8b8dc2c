# A write that LIO hid landed on newer data in three more ways

## How it showed

A tester of arrays stalled a destage on real LIO, and changed its access list's `cmdsn_depth`. The old data landed on drained data when a proxy then closed the connection. It also did when the owner
had reconnected while etcd was away, and then died. A developer's test showed the same for a list that was deleted and generated anew.

The tester also found two needless waits for `disk vouch`: after a clean stop of a busy disk, and after the host had been back to 0.6.0.

## Cause

A socket's close was taken for the target's. A write waited only 2 s for etcd to record its session. And a lost reservation was taken for a restart of the target.

A shutdown did not wait for the array's answers, and nothing noticed that 0.6.0 had left the record as it was.

## Fix

[The second design](../hidden-sessions.md#the-second-design-no-write-without-evidence) has the rules, their costs and what is left.

## Tests

| case | test |
| --- | --- |
| a proxy's close | `an_owner_waits_if_lio_hides_a_session_whose_connection_a_proxy_then_closes` in `crates/array/tests/iscsi_closed.rs` |
| etcd away | the simulator's story for `Rule::RecordSessionFirst`, and `writes_to_lio_…` in `lab/sim/tests/sessions.rs` |
| a deleted list | the story for `Rule::DoubtLostFence`, and `a_successor_waits_for_a_killed_owners_session_whose_access_list_lio_has_replaced` in `lab/e2e/tests/arrays/closed_connections.rs` |
| a clean stop | `a_clean_shutdown_waits_for_the_answers_to_its_writes_on_lio` |
| 0.6.0 | `a_window_on_record_counts_until_a_release_that_ignores_it_has_opened_an_epoch` |
