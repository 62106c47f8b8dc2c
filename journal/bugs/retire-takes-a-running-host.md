# `host retire` gave up the flash of a host that was running

## How it showed

The operator's machine had lost its route to one rack. `host retire` exited 0 for hosts there whose leases were current, and whose peers heard them.
Each daemon stopped under its guests. After the second host, acknowledged writes were lost.

Found by the review of eb67427.

## Cause

The command asked only the host's admin port, and took any failure for death.

## Fix

It uses the test of [a fail-over](failover-takes-a-live-host.md): the lease must have lapsed, and the host must answer neither the command nor any
peer. Peers without a lease are asked too. A host that is cut off from etcd, from every peer that the command can reach, and from the command cannot
be told from a dead one, so that remains the operator's word.

## Test

`a_host_that_only_etcd_or_only_its_peers_hear_is_not_retired` in `lab/e2e/tests/failover.rs`.

## Cost

Every retirement takes at least 3 s, and up to 4 s more if any host is silent.

## Attack

A running host had lost etcd, the operator had no route to it, and it stalled for a moment. It was retired, because each peer was asked once and waits
250 ms. The command now goes on asking for 3 s: see `a_moment_of_silence_does_not_retire_a_host_that_has_no_lease`.
