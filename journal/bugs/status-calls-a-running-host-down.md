# `status` called a running host down

## How it showed

The operator's machine had lost its route to two hosts. `status` said that they were down, and that a caretaker would take their disks in seconds, while
their guests ran on. That invites a forced fail-over.

Found by a tester of [the fix for `host failover`](failover-takes-a-live-host.md#attack).

## Cause

A host's state followed only from its answer to the command.

## Fix

A silent host whose lease is current is `unreachable`, with a problem of its own. Its `up` is still false, since that says whether it answers. Peers are not
asked, because `status` must answer within two seconds. So a host is `down` if nothing that the command reads shows it to be alive, as when etcd is away too.

## Test

`status_does_not_call_a_host_down_that_is_only_out_of_reach` in `lab/e2e/tests/failover.rs`.

## Cost

A new state and a new code. A host that has just died is `unreachable` for 3 to 4 s before it is `down`.
