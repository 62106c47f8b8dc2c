# A fifth force made a disk forget its first old guest

## How it showed

A reader of the code found it, and a script then showed it on six hosts. A disk was forced from h1, whose guest ran on, and from four more hosts. The old guest then migrated with no `--from`, and wrote.

## Cause

The entry listed four forced-out hosts at most, to keep it small, and dropped the earliest.

## Fix

The limit is gone. A host is listed once, and each plain attach or migration unlists those that have no old guest. A mark for "there were more" was rejected, since nothing could ever have cleared it.

## Test

`no_number_of_later_forces_makes_a_disk_forget_a_host` in `crates/protocol/src/entry/forced_out.rs`.

## Cost

Up to 35 bytes of the entry for each listed host. 0.4.0 reads the longer list, but cuts it to four if it makes a force itself.
