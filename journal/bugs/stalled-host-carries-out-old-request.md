# A host that came back carried out a request that its caller had given up

## How it showed

A reading of the admin API suggested it, and a script then showed it at b331cccc with one partition. A host accepted a forced detach and lost its network. The caller had another host detach the disk, and attached it for
the next guest. Within a second of its return, the first host detached the disk again, and that guest's writes failed. As a control, the same script with `disk show` in place of the first detach did no harm.

The drivers for OpenStack pass over a silent host in just that way. No release had this API.

## Cause

An operation outlives its caller and waits through outages, both on purpose. A caller could cancel one only by reaching its host.

## Options

| option | verdict |
| --- | --- |
| The request carries the entry's count of decisions, and is refused once that has moved. | This needs no clock. But a command counts decisions of its own, may name many disks or a host, and is meant to go on when another overtakes it. Every command would need its own rule. It was not built. |
| The caller waits for the operation's `timeout`. | That is safe, but it is the caller's whole deadline, so nothing could be sent elsewhere. |
| The caller gives a lease, which each of its requests renews. | Chosen. It is the same for every command. |

## Fix

`?lease=8s` makes the host interrupt the operation once 8 s pass without a request about it. The operation's own thread looks at the lease before each step, so a host that was paused takes none first. A lease that has
ended is not renewed. The drivers always give one, and if they cannot cancel an operation, they wait until 12 s after their last request.

## Tests

`a_detach_whose_lease_has_ended…` in `lab/e2e/tests/api.rs`, and `test_a_host_that_was_passed_over…` among the drivers' tests.

## Cost, and what is left

The drivers already took 12 s to give up on a silent host. They now wait that long after some quicker errors too, though not for a daemon that has died.

A lease trusts the host's monotonic clock. A caller that gives none must wait for the `timeout`, as the manual says.
