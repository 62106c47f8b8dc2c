# A sector that was slow to fail kept its disk stopped after a recovery

## How it showed

A recovery [reads some sectors of each LUN's spare space](recovery-misses-resized-journal.md#attack). If one of them took over a minute to fail, every run left that disk stopped, with `--accept-loss` too. On a LUN with two portals, 6 s were enough.

The full search for a lost resize had the opposite fault. It waited for as long as its LUN did, and every other disk waited with it.

Found by a tester of [the fix for a lost resize](recovery-misses-resized-journal.md#attack).

## Cause

A session that has other paths ends after 4 s without any answer. An owner reads the LUN's keys each second while it waits, to show that its path is alive. The searches did not.

And one limit had to serve for every run, although the first holds up the whole cluster.

## Fix

The searches read the keys while they wait, those of `disk add` too. A run that finds etcd open waits four minutes for the LUN of a disk that is stopped. That is longer than six tries of 30 s, and shorter than the command's own default limit.
The full search gives a LUN up after a minute without an answer.

The first attempt passed over a sector that had not answered in a minute, if the LUN answered for another. On tgt the disk stayed stopped all the same: the fence's LOGICAL UNIT RESET waits for the read that was given up. That was undone.

## Test

`a_second_recovery_waits_for_a_spare_sector_that_takes_over_a_minute_to_fail` in `lab/e2e/tests/resize.rs`, and `a_search_for_a_lost_resize_gives_up_a_lun_that_stops_answering` in `crates/array/tests/iscsi_errors.rs`.

Whole recoveries were also run on tgt. With two portals and a sector of 6 s, the first run opened the disk. With one portal or two and a sector of 150 s, the second did. The data was right.

## Cost

Such a disk takes two runs, and other stopped disks wait with the second. `disk add` starts again if its LUN leaves a read of the journal's place, or of the full search, unanswered for a minute.

## What is left

A sector that takes over four minutes keeps its disk stopped. So does a sector of the superblock that takes over the minute that a command of the array has, or 4 s with several portals. Nothing is lost, and the disk opens once the array has repaired the sector, or fails it sooner.

The superblock's read is what tells a LUN that has stalled from one that works. Giving that four minutes too would make a run wait that long for every sixteen stopped disks of a stalled array. So they [share half of the command's time](commands-take-a-deadline-for-a-verdict.md).

## Attack

On tgt with two portals, a spare sector took 90 s to fail. The first run left only that disk stopped, after 60 s, and the second opened it with its data. In the full search for a lost resize, a sector of 8 s no longer passed for a dead path.
But that search gives up at any sector that does fail, so each run left that disk stopped, with the array's error as the reason. The other disk was opened.
