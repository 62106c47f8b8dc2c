# Flash whose erasure was cut short passed for intact

## How it showed

A write was acknowledged, and its owner's flash was lost. Half of the mirror's flash was overwritten from its start, as by a `dd` that somebody interrupts. The disk opened with the data from before that write,
and did not say `lost`. Random bytes, an erasure from the other end, and a flash file that was cut short did the same.

Found by a tester of [the fix for lost superblocks](lost-superblock-still-counts.md#attack).

## Cause

Either superblock was enough for flash to keep its id. Segments that have been erased look empty, and a takeover believes a member that has restarted with its own flash. Only the entry's commit point could show that
something was missing, and that is some seconds behind.

## Fix

A *guard*, with the superblock's bytes, lies just before the first segment and another just behind the ledger. Whatever overwrites flash from one end passes a superblock and then its guard before it reaches a record.
Flash that has lost both at one end, or is too short for its last guard, gets a new id at its next start and keeps its records. A running daemon makes the same check, and stops counting such flash.

Taking the id away for one missing superblock would be simpler. But then `wipefs` or one rotted sector would cost a copy whose records are all there.

## Test

`flash_whose_erasure_was_cut_short_does_not_pass_for_intact` in `lab/e2e/tests/erased_flash.rs`, and `flash_stops_counting_exactly_when_a_start_would_take_its_id_away` in `crates/runtime/src/flash/watch/tests.rs`.
The test of a file that was cut short required it to keep its id, and now requires a new one.

## Cost

The format gains two blocks of 4 KiB. Flash without them gets them at its next start. A device whose first 64 KiB were overwritten, and no more, no longer counts for a takeover. Beside a lost copy its disks then need `--accept-loss`, which finds all the records.

An erasure in the middle, which spares both ends, needed [a fix of its own](erasure-in-the-middle-passes-for-intact.md).

## Attack on the guards

Three hosts with unwritten data were killed together, and their flash was changed in the same way before they started: zeros or noise in each one of the two copies and two guards, no guards, a torn first guard and no second,
and the first copy with the last guard. Each time every flash kept its id and got all four blocks back, and the write was read.

Flash from before the guards that has also lost a copy does lose its id, since that is just what an erasure from that end looks like. No release has written such flash in this format.
