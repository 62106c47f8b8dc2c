# `DRAINS IN` ignored small trims

A tester of 0.5.0 made 15,000 scattered trims of 4 KiB. The forecast was 2 ms, and the drain took 27 s.

## Cause

No census was taken of a disk that had no dirty data, and its result was scaled by the dirty data alone. The census also skipped whichever trim came after a stripe, however short that was.

## Fix

The census counts each run of zeros as one operation, apart from the writes, and the forecast scales each count by its own kind of bytes. The tester's case now says 28.0 s, and takes 27.2 s. Only reports use these figures.

## Test

`each_scattered_trim_takes_an_operation` in `crates/protocol/src/destage/census.rs`, and `the_operations_to_drain_include_scattered_trims` in `lab/sim/tests/credit/trims.rs`.
