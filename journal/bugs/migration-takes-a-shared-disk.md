# A migration took a shared disk from its other guest

## How it showed

A tester of the hook migrated one of two guests that shared a disk. That succeeded, and the other got I/O errors for good.

## Cause

One host serves a disk. Nothing asked the source who else had it.

## Fix

`disk migrate --to`, which the hook and the drivers use too, asks a shared disk's host for its guests, and refuses if there are several. Serving one disk on two hosts would be a new design.

## Test

`a_shared_disk_does_not_migrate_from_under_a_second_guest` in `lab/e2e/tests/guests/sharing.rs`.

## Cost

One more call for a shared disk. A source that is silent for 3 s, or runs 0.4.0, is not heard, so that a guest can still leave a dead daemon.
