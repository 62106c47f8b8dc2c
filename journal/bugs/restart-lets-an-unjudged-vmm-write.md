# After a restart, a VMM that had never been judged wrote beside a guest

A tester of second writers connected a second vhost-user client, restarted the daemon, and only then set its device up. Both guests wrote to an unshared disk.

## Cause

Every handed-over connection was taken for one that the last daemon had admitted.

## Fix

It gets back only the place that the record has for it, and otherwise meets [the gate](../one-gate.md) like a new one.

A tester of this fix had one manager hand sockets to two QEMUs while no daemon ran. The relay answered the message that shows a QEMU, so both passed for one unknown VMM.
A handed-over connection without a place is now a guest of its own, unless its process already has a place as a VMM. An unknown VMM with two devices on one disk therefore loses the second at the upgrade from 0.6.0, and must connect it again.

## Test

`a_vmm_that_sets_its_device_up_only_after_a_restart_is_judged_like_a_new_one` and the test after it, in `crates/frontend/tests/frontend/gate.rs`.

`a_write_that_is_in_a_ring_at_a_restart_is_judged_by_its_own_process` used a VMM that had joined a disk while it was shared. Such a VMM now keeps its place through a restart, as it does without one.
The test's VMM now sets its ring up while no daemon runs, and must be refused.
