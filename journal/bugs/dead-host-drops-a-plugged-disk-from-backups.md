# After its host's death, a guest's backups lacked its hot-plugged disk

The developer of [an earlier fix](group-backup-lacks-part-of-a-guest.md) saw this in the code. A guest plugs a disk in at a printed address, and its host dies. `backup --group` then exited with 0 without that disk, until the guest booted again.

| cause | fix |
| --- | --- |
| Only the hook's `release` listed such a disk, and no hook runs when a host dies. | The daemon lists a disk as soon as a named QEMU has it (`crates/admin/src/api/plugged.rs`). |
| A listed disk counted only while it was on the group's host, and a fail-over or a force parts them. | The list has each member's count of forces. Once one has changed, a listed disk counts wherever it is attached, and the run fails until all are on one host. |
| A fail-over placed that disk by itself. | It goes where its guest's group goes. |

The disk does not join the group, because that would change what a migration and a force move. A guest that closes a disk may only be shutting down, so the disk stays listed. It leaves when it is detached, joins a group or is opened by another guest, and at the guest's next boot.

It costs a read of the entry whenever a named QEMU opens a disk, and up to three more requests if the disk is outside any group. Each host also repeats that for one disk every ten seconds, which brings a list back after a recovery of etcd.

## What is left

The guest does not wait for the listing. If etcd is away from the hot-plug until the host dies, or the host dies within that one round of requests, nothing remembers the disk. Closing that would make the first write to every disk outside a group wait for etcd, also after a restart of the daemon. `disk attach --guest` has no such gap.

A disk that is in another guest's group is not listed. That group's backups have it.

## Tests

`lab/e2e/tests/backups.rs` has `a_groups_backup_has_its_hot_plugged_disk_after_a_failover`, `a_groups_backup_fails_while_a_force_has_left_its_hot_plugged_disk_behind` and `a_hot_plugged_disk_leaves_a_groups_backups_when_another_guest_opens_it`.
