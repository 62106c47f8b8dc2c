# On LIO, a bad sector hung its disk

## How it showed

A guest's read of a bad sector never ended, one in the superblock blocked a fail-over, and one unwritable block held the whole log.

Found by the review of eb67427.

## Cause

LIO answers NOT READY, 0800h, for any failure of a block device. Only MEDIUM ERROR counted as a bad sector, and any other refusal was repeated whole and without end.

## Fix

The code cannot simply be mapped, because LIO also gives it while its whole device is away, and guests must wait then. So the session tries the same kind of command on the sector with the copy of the fence,
repeats the operation, and tries that sector again. If only the operation fails, it has met a bad sector. The whole operation is repeated, so that durable zeros which fail at their flush are found too.
A write whose second try succeeds is still reported as failed, since the first error [may be another write's](neighbour-takes-writes-error.md).

## Test

`a_sector_that_keeps_failing_while_others_work_is_bad_whatever_the_target_says` in `crates/array/tests/iscsi_errors.rs`. The two tests after it guard against finding bad sectors too readily.

## Cost

Such a failure takes up to three more commands. A read's takes four more for the attack's fix below. tgt itself calls a device that is away a bad sector.

## Attack

**A guest's read failed while the drive was only away,** on LIO with `fileio`. Before the fix it had waited. The page cache still had the copy of the fence, so only the guest's read failed. Now a read's trial also writes and
flushes that copy, before and after. That flush can take another write's error, and a read cannot pass one on, so after such a failure the session's next sync ends the session
(`a_device_that_is_away_behind_a_page_cache_has_no_bad_sectors` and `no_flush_succeeds_after_a_read_has_taken_a_flushs_error`). While a LUN of LIO takes no durable write, a read of its bad sector therefore waits.

**A trim stayed dirty for good beside a sector that could not be read,** although it could be written. A trim reads back what it has unmapped, and reads a granule whose ragged end was refused. Both fell back to writing zeros only
after MEDIUM ERROR. Those reads now get the same trial as any other (`a_trim_heals_a_sector_that_it_cannot_read_back_whatever_the_target_says`, and the test after it). This was shown on tgt behind a relay that answers as LIO does.

**The commands had been left out.** With one bad sector in the unused end of a slot on LIO, `tandem recover` left the disk stopped, and asked for `--accept-loss`. On tgt it rebuilt the entry. `disk resize` and `disk add` read the slots
in the same way. A command now makes the same trial, with reads alone, since it holds no reservation (`a_command_does_without_a_slot_that_keeps_failing_whatever_the_target_says`). A page cache can mislead that,
and the command then takes the slot for unreadable, as it would on tgt.
