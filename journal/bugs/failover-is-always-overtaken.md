# `host failover` never moved a disk for which other commands kept coming

## How it showed

h1 was paused, and `host failover h1` gave up after 15 s with "another command changed the disk meanwhile". Beside it a script repeated `disk set`, or a `disk detach` that was refused, every 0.1 s.
A single `disk migrate --to` that waited for its sockets was enough too, since it asks again as often. All three showed on real processes. Alone, the fail-over took 0.5 s.

Found by a tester of [the fix for a late attach](late-attach-undoes-the-next.md#attack), which brought it.

## Cause

A fail-over sent the count of decisions that it had read before it asked the hosts whether they hear the dead one. That takes at least 250 ms if the host is silent, so every try was overtaken.

## Fix

From its second round on, a fail-over reads each disk's count just before it asks for that disk, as an attach does. The first round is as it was. So a host that returns and attaches the disk during that round keeps it, since the next round hears that host.

## Test

`commands_that_keep_coming_do_not_hold_a_failover_up` in `lab/e2e/tests/failover.rs`.

## Cost

One more look at the entry for each disk that the first round has left.

## Attack

The cases of `disk set` and of `migrate --to` were run again on real processes, and the disk moved. Three paused hosts were failed over in turn beside three loops of `disk set` that never paused. Each took 4 to 7 s, with the wait for its lease.
Each counted one force, the old guest got errors, and the new one read the last write. Nothing was found.
