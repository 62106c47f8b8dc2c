# Waiting drains took all of a host's admin connections

A tester of overload asked for a drain of each of one host's 270 disks while the array was stalled. Each kept one of that host's 256 connections, so `status` called it unreachable and attaches timed out.

At most half of the connections may now wait for the array: drains, detaches and `checkpoint --to-array`. Further ones are answered with `unavailable`, and their commands ask again every second.
A detach that is turned away still ends its attachment first. Cutting a drain short after a few seconds was not chosen, since its repeat must also destage what was written meanwhile, and might never end.

The test is `drains_that_wait_leave_room_for_other_requests` in `lab/e2e/tests/api.rs`. The 129th drain begins only when another has ended. Attaches and resizes that wait are not bounded.

With only that, 150 drains still made the host look unreachable on three overloaded cores. Each waiting command asked it for two reports every 400 ms, to say what it waited for. That pause now grows to 4 s, so a long wait's progress is that much older.

## Still open: one stalled volume takes all the places

A tester of that fix left 130 drains waiting for one stalled volume. A drain of a healthy disk on that host then timed out, since the 128 places are the whole host's. No fix was tried. A limit for each disk is the likely one.
`lab/known-issues/stalled_drains_hold_up_other_disks.py` shows it.
