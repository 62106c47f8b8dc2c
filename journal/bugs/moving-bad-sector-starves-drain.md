# No drain ended while the array kept failing a write here or there

## How it showed

On LIO, with a guest that kept writing, a bad sector that kept moving and connections that broke, no drain finished for about 100 s. On tgt, dozens did. It shows at will once LIO's guest is given a ninth of its time.

Who found it was not recorded.

## Cause

A drain needed one whole pass in which nothing failed, and each pass also took on all that the guest had written since. After a failure each write is flushed by itself, so on a slow target a pass takes longer,
the next has more to write, and every pass meets some failure. What the drain had been asked for was on the array long before.

## Fix

A pass records the sectors that it has not made durable (`sweeps::Arrears`). A drain ends once every sector has been made durable by some pass since it began, and the watermark then rises to where the log
stood at its start. A block that is refused in every pass still holds it up. Passes go on covering the whole disk, so one such block keeps no other dirty.

Going on from the first failure would have been simpler, but nothing before a lasting bad sector would then have been destaged. One range around all the failures was tried, and shrank too slowly: one drain still took 100 s.

## Test

`a_drain_ends_although_a_bad_sector_keeps_moving_among_a_guests_newer_writes` in `lab/sim/tests/array_errors.rs`. The simulator checks the volume at the end of every drain.

On that slowed LIO, with a guest writing throughout and a broken connection every five seconds or so, two drains had taken 70 s and over 100 s. With the fix, seven took from 20 to 79 s.
So a drain still needs several passes there. Repeating a write within its pass after a login gave 7 to 51 s in one run, which was too little evidence to keep it.

## Cost

Up to 1,024 ranges are kept for a disk whose drain has met failures. A drain that is asked for meanwhile starts its count when the earlier one has ended.

## Attack

Every way out of a pass was read for dirty data that is neither settled nor counted as missed, also across a pause and a checkpoint. None was found. The skip of a write-through that keeps failing had no test:
without its count, a drain ends while that write is only in the log. `a_drain_waits_for_a_write_that_waits_for_a_bad_sector` now shows that.

Then 2,000 random stories were played in the simulator. Each had bad sectors that came and went under overlapping reads, writes and trims, with drains, checkpoints, a full volume, lost connections and no etcd, and most had no mirror.
No drain ended without a write, no read was wrong, and on write-back disks every request was answered while the sectors were still bad.
