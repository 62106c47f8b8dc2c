# `--release` vouched for a checkpoint of a disk that had been removed and added again

## How it showed

A job made a checkpoint with `--to-array`. The disk was detached by force and removed, or discarded, and then added again under its name and written to. The job's `--release` exited 0.
A tester of the operator's tools had seen that once.

Found by a tester of the fixes to backups.

## Cause

The new entry had no checkpoint, and that counted as nothing to release.

## Fix

A release that finds a disk which has never had a checkpoint looks at the tombstones of its name. It fails if the job's last checkpoint there had broken, or was still held.

## Test

`a_release_fails_if_the_disk_was_removed_and_added_again_under_its_checkpoint` in `lab/e2e/tests/checkpoints.rs`.

## Cost

Such a release reads every entry. It goes on failing until the new disk's first checkpoint, which it does not hinder.

## Attack

A name and its LUN were used for three disks in turn, and the job released the checkpoints of the first two in good order. A release exited 0 at once for each new disk, also with every host off. It failed for a name that no disk had had. Nothing was found.
