# `disk add` overlooked data near an old journal's frame

## How it showed

A tester who followed leads from the journal removed a disk, wrote data 128 KiB past its end, and added it again. The command succeeded without `--force`, and the new journal overwrote the data.

## Cause

A frame's header excused the 512 KiB after it, whatever the frame's length or contents.

## Fix

A frame excuses only its own bytes, and only if its checksums hold. A gap of under 512 KiB between two such frames is excused too: a later lap leaves the end of an older frame there.
With `--recover` or `--accept-loss` for a disk that was never given back, the old rule stays, since a crash can have torn its last frame.

Having `disk remove` zero the journal was rejected. It would not help LUNs that are already removed, and after a restore of etcd it could put 64 MiB of zeros into a grown disk.

## Test

`data_within_or_just_behind_a_frame_is_found_unless_its_disk_is_unfinished` in `crates/array/src/journal_area.rs`.

## Cost

A removed disk's journal needs `--force` if it has a torn frame, or ends inside the last frame of a still earlier disk.

## What is left

Data that lies wholly in such a gap, and harms neither frame beside it, is still overlooked.
