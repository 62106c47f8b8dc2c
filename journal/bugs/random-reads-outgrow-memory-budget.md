# Random reads took memory outside the budget

## How it showed

A guest read 4 KiB blocks at random from a cold disk. The daemon kept 30 to 100 bytes for each cached block that `index_bytes` did not show: about 50 GB for 3 TB of flash.

Found by the review of eb67427.

## Cause

The store keeps one entry for each run of records that follow one another both in number and on flash. A miss and what it fetches ahead go to different segments, but took their numbers in turn from one counter.
So each record was a run of its own.

## Fix

Each stream of fills takes its numbers from a stretch of its own, of 32 MiB (`owner/reader/fill_numbers.rs`). A migration and a clean shutdown pass on the end of the last stretch, so no number is given twice in a lineage.
The pages of a saved cache begin a new stretch, so no other fill lies among them.

Counting the runs in `index_bytes` would have bounded the memory too, but would have left room for a tenth of the cache.

## Test

`misses_and_what_they_fetch_ahead_each_lie_in_one_run_of_a_segment` in `lab/sim/tests/misses.rs`, and the test in `owner/reader/fill_numbers.rs`.

## Cost

A migration or a clean restart skips up to three stretches, of the 2^31 that a lineage has. No format changes.

## Attack

The numbering was read for a position that is given twice across a migration or a clean restart, and for a saved cache whose pages lie in several stretches. Neither is harmed.
[A run](index-load-outgrows-memory-budget.md#attack) with 59 migrations and 41 restored caches gave no wrong read.
