# A damaged `mounts.json` let another file pass for the flash

## How it showed

Found by a reviewer. With that note cut short, hosts that started before their mounts formatted the files under the mount points, and the disk said `lost`.

## Cause

A note that could not be read counted as an empty one, and was then overwritten.

## Fix

Such a note is kept, and refuses every file but a drive of the set that `drives.json` names.

## Cost

No flash file can be added until the operator has deleted the note.

## Test

`a_mount_note_that_cannot_be_read_lets_only_the_last_runs_drive_pass` in `crates/runtime/src/flash/set/tests.rs`.
