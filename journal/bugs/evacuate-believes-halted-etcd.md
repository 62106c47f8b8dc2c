# `host evacuate` believed a halted etcd

## How it showed

etcd had been restored from a snapshot, and the hosts had halted it. The old entries gave a host no role, so the command said that it could be
switched off, although it had one of the two copies of acknowledged writes. `disk migrate --abort` named the wrong host in the same way.

Found by the review of eb67427.

## Cause

Each command checked for a halt by itself, once, and these two did not.

## Fix

A command believes entries only if etcd was open, in the same era, before and after it read them. `Operator::believe` does that for every lookup and
scan, in every round of a wait. Only the views, `recover` and `host retire` read without it.

Hosts that are cut off from a restored etcd cannot halt it. So a host that answers the command must itself have heard of its evacuation, through etcd,
even if it has no lease. For one that is off already, [the other hosts' ledgers are asked](unhalted-etcd-is-believed.md).

## Test

`no_command_believes_a_halted_or_empty_etcd` and `a_host_that_cannot_tell_etcd_that_it_was_restored_is_not_let_go` in
`lab/e2e/tests/recover.rs`.

## Cost

Two more small reads of etcd for each lookup. A command that is waiting when etcd is halted now fails, and says why.
A running host that cannot reach etcd cannot be evacuated until it can, or is stopped.
