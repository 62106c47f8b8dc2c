# A fail-over drops a stopped guest's hot-plugged disk from its backups

A tester of backups found this in [the fix for another guest's disk](stopped-guests-backup-has-anothers-disk.md). It is still open, and no release has that fix.

## How it shows

A guest stops with a disk that was hot-plugged without `disk attach --guest`. Its disks fail over from h1 to h2 and back, or from h1 to h2, h3 and h2 again. `backup --group` then exits with 0 and lacks that disk. Only the first such run names it as left out. One fail-over does the same after an aborted migration of the disk.

The fix stays, because the bug before it was worse: it put another tenant's disk into a backup.

## Cause

`OtherDisk::is_kept_in` counts generations against the entry's `failed_over_from`. But `reattach` takes a host off that list when the disk returns to it, and an aborted migration takes a generation too.

## Remedies

- Keep in the entry the generation of the last attachment that was not a fail-over.
- Or have a fail-over renew the group's list of other disks.

## A lead

The same tester suspects that `host failover` without `--to` can send a stopped guest's hot-plugged disk to another host than its group. The code agrees, since `movable_groups` places a disk without a group by itself. The group's backups would then lack it too. No script has shown this yet.

## Test

[`failover_drops_a_stopped_guests_plugged_disk`](../../lab/known-issues/failover_drops_a_stopped_guests_plugged_disk.py) is expected to fail.
