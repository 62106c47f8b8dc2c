# Waiting drains took all of a host's admin connections

A tester of overload asked for a drain of each of one host's 270 disks while the array was stalled. Each kept one of that host's 256 connections, so `status` called it unreachable and attaches timed out.

At most half of the connections may now wait for the array: drains, detaches and `checkpoint --to-array`. Further ones are answered with `unavailable`, and their commands ask again every second.
A detach that is turned away still ends its attachment first. Cutting a drain short after a few seconds was not chosen, since its repeat must also destage what was written meanwhile, and might never end.

The test is `drains_that_wait_leave_room_for_other_requests` in `lab/e2e/tests/api.rs`. Attaches and resizes that wait are not bounded.

With only that, 150 drains still made the host look unreachable on three overloaded cores. Each waiting command asked it for two reports every 400 ms, to say what it waited for. That pause now grows to 4 s, so a long wait's progress is that much older.

## One stalled volume took all the places

A tester of that fix left 130 drains waiting for one stalled volume. A drain of a healthy disk on that host then timed out, since the 128 places are the whole host's.

A place is now only the right to keep a connection. A command that finds none begins all the same, and its caller comes back for the answer with the number that it first sent. The host drops it if nobody has asked for 15 s.
A limit for each disk was not chosen: 128 disks on a stalled array would still hold up one on another array.

The test is `a_drain_that_finds_no_room_to_wait…` in `lab/e2e/tests/api.rs`. Such a command ends up to a second late. One from an earlier release sends no number, and still waits for a place.

With [shared reports](status-piles-up-forecasts.md), 270 drains left the host `up` on four overloaded cores, but attaches there still took over 4 s. A command that has been turned away now asks for no reports, which each slow try had done afresh.

## Closed

The script with 270 drains no longer shows the bug on a quiet machine. Nor did it on four cores that it shared with a compiler, at a load of over 70: the host was `up` at all 12 looks, and one of 12 attaches took over 4 s.
The causes are gone and the two tests above hold that, so the script was deleted. A host that gets no CPU can still miss the 1.5 s that `status` gives it.
