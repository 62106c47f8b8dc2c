# Commands took their own deadlines for verdicts

## Who found it, and how it showed

In the audit on a starved Ceph, `tandem recover` left 28 of 52 disks stopped. Among 500 hosts, `status` once called 128 serving hosts unreachable. With 36 starved hosts, five of six fail-overs exited with 1 although their disks moved. A tester of the manual waited five minutes for a silent `disk create`.

## Cause

`recover` gave each volume 10 s, in every run. `status` gave all hosts 1.5 s from its own start, and hundreds of handshakes can take the caller's one thread longer than that. The second is by the code, and was not repeated.
A fail-over gave up on an heir after 5 s. A command showed its progress only on a terminal.

## Fix

The 10 s now holds only while etcd is halted and every disk waits. The command then opens etcd, and goes on with the volumes that were late, which get half of the time that it has left.
`status` gives silent hosts up only when nobody has answered in the second half of the time so far. A fail-over waits 30 s for an heir that keeps its lease. A command without a terminal says once that it waits for etcd.

## Test

`one_recovery_opens_a_disk_whose_volume_is_too_slow_to_hold_the_others_up` in `lab/e2e/tests/resize.rs`, `it_waits_for_an_heir_that_is_slow…` in `lab/e2e/tests/failover.rs`, the unit test in `crates/admin/src/operations/lull.rs`, and
`a_command_without_a_terminal_says_that_it_waits_for_etcd_and_then_goes_on` in `lab/e2e/tests/fleet_views.rs`.

## Cost

While a stopped disk's volume is silent, `tandem recover` takes up to half of its `--timeout`, although the other disks run. An heir that is live and out of reach holds a fail-over's answer for 30 s.
