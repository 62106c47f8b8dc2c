# A late drive was never taken in where another had been removed

## How it showed

A tester of the drives replaced a drive. At a later power cut the host's two drives changed paths, and the one at the replaced drive's path was late. The host never looked there again, and the disk waited with every drive in place.

## Cause

Once the replacement had been seen elsewhere, the removed drive was again the last one at its path, so the path counted as dismissed.

## Options

Clearing the dismissal when a drive joins at the path would be undone by a merge with an older ledger. It would also not help where no drive was added.

## Fix

A configured path that was absent is tried until something is there, dismissed or not, and the id in that drive's superblock decides. At a dismissed path nothing is formatted, and no partly erased drive joins.

## Test

`a_late_drive_is_taken_in_at_a_path_where_another_was_once_removed` in `lab/e2e/tests/drives.rs`.

## Cost

An empty dismissed path is looked at once a second.
