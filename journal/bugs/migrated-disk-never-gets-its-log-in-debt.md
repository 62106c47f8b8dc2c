# In debt, a migrated disk's host never got its dirty data

A reader of the code found this.

## How it showed

An owner that is cut off from its peers cannot read the dirty data that it lacks, so its guest waits while a holder drains the disk. That was meant to be possible only for the minutes after a migration.
But an owner copied nothing to a host that was 55% full, and a fleet in debt settles near 82%. After a wave of maintenance, every migrated disk stayed that way for hours.

## Fix

The owner copies its log until its host is 77% full, or 84% if another holder of the disk is 77% full too. Holders beyond 55% free the copies that this makes spare.

The first try had only the mark of 84%. In the finer storm of maintenance that took a host to 81% in a fleet that was 60% full, and so slowed its writers for nothing. With both marks it reached 79%.

## Test

`a_disk_that_migrates_to_a_host_in_debt…` in `lab/sim/tests/flash_marks.rs`.

## What is left

A cut during the copy still makes the guest wait for a drain, and so does one on a host that stays beyond the mark. `migrated_disk_waits_without_peers` and `still_open_a_cut_as_a_change…` slow the copy to show that.
