# A removed drive came back once its set had been replaced

## How it showed

A tester of the drives removed one of a host's two drives, and left it in `flash`. The other died and was replaced. At a later start the host chose the removed drive, and had no working flash.
If that drive had been erased, it was formatted and given guests' data.

## Cause

Founding a set deleted `drives.json`, which had the only record of the removal. By its own ledger the removed drive was still a member.

## Fix

The note carries the removed drives from set to set. Their ids are never members, and their paths are left alone until `host drive add`.

## Test

`a_drive_that_was_removed_stays_out_of_every_later_set_erased_or_not` in `crates/runtime/src/flash/set/tests.rs`.

## Cost

There is none.
