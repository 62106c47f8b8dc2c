# `status` advised the wrong remedy, or none

Testers of the operator's tools found three cases.

- After a power cut with one host off, it advised `host retire`, which cannot be undone, where `host excuse` suffices.
- In a new cluster whose daemons could not start, it advised `tandem recover`.
- After a migration's destination had died and come back, it said that all was well, although the disk could migrate nowhere else.

## Cause

A waiting takeover's advice was older than `host excuse`. An empty etcd counted as a halted one. No problem looked at migrations.

## Fix

The advice names `host excuse` first, and says that a retirement cannot be undone. An empty etcd with no host that answers is the problem `etcd-empty`, which says to start the daemons. A recovery would need them too. Every unfinished migration is a notice, with the command that calls it off. Calling it off unasked was rejected, because a migration that is prepared by hand has no guest at its destination either.

## Test

`after_a_power_cut_a_busy_disk_goes_on_without_a_host_that_is_excused` in `lab/e2e/tests/failover.rs`. `an_empty_etcd_needs_a_recovery_only_once_a_host_answers` and `a_migration_is_a_notice_until_it_ends` in `crates/admin/src/problems.rs`.
