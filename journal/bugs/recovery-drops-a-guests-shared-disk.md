# A recovery takes a shared disk out of a stopped guest's backups

A tester of the operator's tools and a tester of clients' records each found this.

## How it showed

A guest with a shared disk was saved or shut down, and `tandem recover` rebuilt an empty etcd. `backup --group` then exited with 0 and lacked that disk. It did so with no fault if the guest had stopped under 0.6.0.

## Cause

The list of a guest's shared disks was only in etcd, and 0.6.0 keeps none.

## Fix

The names are [in the disk's entry](shared-disks-list-goes-stale.md#fix), which a recovery finds in the ledgers.

Nothing can tell which shared disks a guest had under 0.6.0. Such a guest shows by its members, which have had a ticket but have never named a guest. Its backup fails while it is stopped and a shared disk is attached to its host. That costs a step after the upgrade, also for a guest that never had the disk: start it once, or name its disks. Copying the disk instead could put another tenant's data in the backup.

A disk that was hot-plugged under 0.6.0 and is in no group is still left out, as that release leaves it out. Any spare disk would otherwise stop these backups.

## Tests

`a_stopped_guests_shared_disk_outlasts_the_loss_of_etcd` in `lab/e2e/tests/plugged_disks.rs`, and `a_guest_whose_stop_nobody_has_noted_is_refused_beside_a_shared_disk` in `libvirt_hook.rs`.
