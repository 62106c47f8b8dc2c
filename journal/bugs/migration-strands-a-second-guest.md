# A migration took a shared disk from a second guest

A tester of migrations booted a second guest on a shared disk after `disk migrate --to`, or unshared a disk that two guests had. The first guest's migration then took the disk, and the second got errors.

## Cause

Only `--to` counted the guests, once, and only on a shared disk. The source handed a shared disk over unasked.

## Fix

A migrating disk takes no second guest, and `--to` counts the guests of every disk. The source also decides for itself: it keeps the disk while it has a guest that has not left, other than the sole one that the migration began with.
Letting the second guest boot was rejected, since the migrated guest would then wait until an operator stopped one of them.

A tester of this fix restarted the source between the first guest's departure and the second's boot, and the second passed for the first. A daemon that finds a migration under way now takes no guest for the one that it began with.

## Test

The story `one_of_two_guests_migrates`, for the rule `StrandNoGuest`, and `a_shared_disk_that_is_migrating_takes_no_second_guest…` in `crates/frontend/tests/frontend/gate.rs`.

## Cost

If a shared disk's guest or its daemon is restarted at the source between `--to` and its migration over NBD, the disk moves only when that QEMU quits, or at `--finish`.
