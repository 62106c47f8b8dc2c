# A fail-over drops a stopped guest's hot-plugged disk from its backups

A tester of backups found this in [the fix for another guest's disk](stopped-guests-backup-has-anothers-disk.md). No release had it. The count and its renewal have since been [replaced](dead-host-drops-a-plugged-disk-from-backups.md#fix), which also closed [what they left](#what-is-left).

## How it showed

A guest stopped with a disk that was hot-plugged without `disk attach --guest`. Its disks failed over from h1 to h2 and back, or from h1 to h2, h3 and h2 again. `backup --group` then exited with 0 and lacked that disk. Only the first such run named it as left out. One fail-over did the same after an aborted migration of the disk.

That fix was not undone, because the bug before it was worse: it put another tenant's disk into a backup.

## Cause

`OtherDisk::is_kept_in` counts generations against the entry's `failed_over_from`. But `reattach` takes a host off that list when the disk returns to it, and an aborted migration takes a generation too.

## Fix

Before `host failover` moves such a disk, it renews each list that still counts it, so the count starts again from the present attachment. That does no harm if the disk then stays. The count also ends at the attachment's generation now, so a migration that is aborted after a fail-over changes nothing.

No key leads from a disk to its lists, so a renewal reads them all. It does so only for a disk without a group that has failed over before, or has had a migration aborted.

Two other remedies were not taken. The entry could keep the generation of the last attachment that was not a fail-over, but that changes what is stored. And `times_forced` cannot count fail-overs, since a force for another guest raises it too.

## Tests

`a_stopped_guests_group_keeps_a_plugged_disk_that_fails_over_with_it` and `…whose_migration_is_aborted` in `lab/e2e/tests/libvirt_hook.rs` fail without the fix. The tester's script no longer shows the bug.

## What is left

The tester also suspected that `host failover` without `--to` can send the disk to another host than its group. It did so in three runs of three, and the backup lacked the disk each time. `movable_groups` places a disk without a group by itself. The remedy is to place a listed disk with its group, also when a host declines that group. `a_plugged_disk_stays_with_its_group_when_its_host_dies` in `lab/e2e/tests/plugged_disks.rs` tests that.

By the code, the count can still miss a fail-over in mid-migration, or one that 0.6.0 runs, since neither renews the list. A fail-over to a migration's destination takes no generation, so a renewal then would leave one over for another guest's attachment. The generation in the entry would settle both cases.
