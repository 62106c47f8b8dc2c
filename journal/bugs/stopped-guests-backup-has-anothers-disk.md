# A stopped guest's backups had a disk that had gone to another guest

The developer who undid [the daemon's listing](dead-host-drops-a-plugged-disk-from-backups.md) looked for the same mistake in the hook's. A guest stopped with a hot-plugged disk, which the hook listed. The disk was detached, attached to the same host again and opened by another guest. The first guest's group still covered it, until that guest booted again. No release has this list.

The list had only names, and a name counted whenever such a disk was on the group's host and in no group.

The list now has each disk's id and attachment. A disk counts only if it has that id, and is still shared or has had no new attachment except by fail-overs. Each attachment takes a generation, and the entry names the hosts that it has failed over from, so the two counts must agree. Nothing has to clear the list, so a detach by 0.6.0 counts like any other. It costs no request.

A stopped guest's hot-plugged disk now also leaves its backups after a force, a migration, or a fail-over back to a host that it had left, even if the group ends up on the same host. The next run names it as having left. The case of the fail-over was [a bug](failover-drops-a-stopped-guests-plugged-disk.md).

## What is left

If another guest hot-plugged the disk with no detach between, and without `disk attach --guest`, nothing in the entry changed. The first guest's backups still copied it. That ended when [the disk's entry came to name its guest](dead-host-drops-a-plugged-disk-from-backups.md#fix), which replaced the count above.

## Tests

`lab/e2e/tests/libvirt_hook.rs` has `a_stopped_guests_group_lacks_a_plugged_disk_that_was_detached_or_replaced` and `a_stopped_guests_group_keeps_a_plugged_disk_that_fails_over_with_it`. `a_stopped_guests_group_lacks_a_plugged_disk_that_another_guest_opens` has the last case.
