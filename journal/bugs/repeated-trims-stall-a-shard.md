# Repeated trims stalled whoever loaded the index

## How it showed

A guest trimmed the same GiB 30,000 times, and then wrote scattered blocks there. After a restart its reads waited for minutes, and the shard's other disks got one turn in seconds.

Found by the review of eb67427.

## Cause

A replay applied each trim after the blocks, and walked all the later blocks in its range to spare them. A step was 64 records, whatever they covered.

## Fix

That of [the load's memory](index-load-outgrows-memory-budget.md). What is left of the trims does not overlap, and no later block lies within it. So each sector is visited once, and a step is 64 entries of the index.

## Test

`the_steps_of_a_sort_follow_the_size_of_the_index_and_not_the_number_of_trims` in `crates/log/src/index/replay.rs`.

## Cost

No more than that fix has.

## Attack

See [the attack on the same change](index-load-outgrows-memory-budget.md#attack). No read was wrong.
