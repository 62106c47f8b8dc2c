# A busy shard took its own flash for slow

A developer found it in a profile of an overloaded shard. No data was at risk.

## How it showed

Under `database` beyond the shard's rate, 10 to 20% of one host's small reads went round flash that was a file in memory, and that no other thread had to serve.
Each of those was a task, a read of this flash, and a fetch that also loaded the mirror's shard.

## Cause

Three probes in a row of over 1 ms send all reads round the flash. A probe was timed from when its task asked for it until that task ran again.
That includes its wait in the driver's queue, and the task's wait behind guests' tasks, of which a turn takes eight steps.
Once reads go round, all of them are such tasks, so the verdict fed itself.

## Fix

The time runs from when the drive was given the probe. The probe is slow only if its task finds it still unfinished after the limit, so a late look can only make it pass.
A probe that is out for a whole heartbeat counts as before. The cost is one timer for each probe.

With the fix, no read went round in two such runs. With flash that takes 20 ms, 11,999 of the first 12,000 did, as before.

## Test

`a_busy_shard_does_not_take_its_own_delays_for_those_of_its_flash` in `crates/protocol/src/holder/flash.rs`. With the old timing, all three of its cases with a quick drive go round.
