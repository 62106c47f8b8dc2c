# Every hedged write cost its owner work until it was destaged

## How it showed

A tester of the limits stopped a disk's mirror and standby for 6 ms in turn, in destage debt. After 60,000 hedges, an idle data thread was 13% busy instead of 3%, and repair ran at a tenth of its rate.
From 55% full, a write under a checkpoint cost its shard 576 µs instead of 162.

## Cause

Each hedge ends a run at two holders. The owner intersected all holders' runs whenever its tasks were woken, and repair waited for a round trip after each run.
Once space was short, each commit under a checkpoint woke all of the disk's tasks.

## Fix

The replica map answers from counts that it keeps for blocks of runs. Repair asks for many runs at once, and a mirror fills its gaps a span at a time. Commits wake only the sweeps, and under a checkpoint
nothing, until that must give way. [hedged-logs.md](../hedged-logs.md) has the design and the figures. **Repair after an owner's death is still slowed where runs are a few KiB.**

## Test

The unit tests of `crates/protocol/src/replica_map` compare it with a plain list, and count what each step visits with a million hedges.
The stories in `lab/sim/tests/hedges.rs` count requests, round trips and steps. Three of them guard against losses that a shortcut would bring: an evacuation that goes unnoticed, a holder that counts
as its own spare, and a gap that counts as copied. Each story was seen to fail with its rule taken out.

## Cost

A mirror that fills its gaps is also sent the short runs between them, which it does not store. A mirror of 0.6.0 may store them again.
