# `host failover` took the disks of a host that was alive

## How it showed

Without `--force`, the command took a running guest's disks, and the guest got errors for good. It did so if the daemon stalled for under a second. It
also did so if the operator had no route to a host that had just started, or was being evacuated. That made
`a_host_that_is_alive_keeps_its_disks_unless_they_are_taken_by_force` fail about once in 200 runs.

Found by the review of eb67427.

## Cause

The host had 250 ms to answer, and the command never looked at its lease in etcd. And a peer that did not take the host to be up said that it did not
answer, without having sent it a ping.

## Fix

A host counts as dead only if its lease has lapsed, and it then answers neither the command nor any peer. The command waits for the lease. A peer that
is asked always sends a ping.

## Test

`a_host_that_only_etcd_hears_keeps_its_disks` in `lab/e2e/tests/failover.rs`, and `a_host_that_is_nobodys_partner_is_still_heard` in
`lab/sim/tests/failover.rs`.

## Cost

A fail-over that is begun at the moment of death waits 3 to 4 s, and so misses the benchmark's goal of 1.5 s. A caller that knows the host to
be off passes `--force`.
That wait was later [cut to a second](../groups.md#is-the-host-silent).

## Attack

A fail-over just after a kill took 4.2 s, and could be repeated. Nothing was found in the command, but [`status` called such a host down](status-calls-a-running-host-down.md).
The test needed a starved host to renew its lease in time. It now takes the host's key in etcd off that lease, and passes on one core beside eight busy loops.
