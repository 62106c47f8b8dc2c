# `timed_read_lease` let a replaced guest read stale data

The setting of 0.4.0 let one answer cover the hits of the next 50 ms. A story in the simulator showed what that gave up: a disk was taken by force from a host whose clock had nearly stopped, and the old guest read a block that its successor had overwritten.

No lease by the clock survives every clock, so the setting is removed, with the rule `LeaseAfterMiss`. A config that turns it on is refused by name. One that has it off still loads.
The entry keeps `has_timed_lease`, and a taker still waits 500 ms for it, because the old owner may run 0.4.0.

The tests are `a_removed_switch_is_refused_by_name_unless_it_is_off` and `a_taker_waits_out_a_timed_lease_and_has_none_itself`.

Those who used it lose [what it gained](../read-proof.md): 13 µs of a hit's median, and hits without a trip to the array on write-through disks.
Until format 3 is committed, a takeover after a recovery waits those 500 ms too, since the recovery may have missed the epoch of such an owner.
