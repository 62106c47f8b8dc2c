# A fail-over kept to a destination that could not take the group

A tester of the fixes prepared a group's migration, cut the destination off from the array, and killed the source. `host failover` asked only the destination, even with `--to`, and left the group on the dead host.

An earlier fix put a live destination before every other host, because the guest may be running there.

When the destination declines, the fail-over now asks it whether any of the group's disks is in use there. If none is, and none has arrived, the group is placed like any other.
Passing over every host that declines was not chosen: it would end a guest that has moved and only waits for the array.

The test is `a_failover_passes_over_a_destination…` in `lab/e2e/tests/groups.rs`. The cost is that such a fail-over first waits for the destination's check of its path.
