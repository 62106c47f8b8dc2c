# A full cache never took up a file that was read in order

A tester of 0.5.0 read the same 32 MiB ten times on a full cache, and the tenth pass still missed 99%.

## Cause

Scans evict one another once they have a sixteenth of the cache, so a longer loop never hit, and only a hit promotes a segment.

## Fix

Each disk remembers the ranges that its scans have fetched (`owner/reader/past_scans.rs`), and caches one that comes back as any other read. It forgets a range once between a half and the whole of the flash has entered the cache since.
The clock is the host's and not the disk's, so that nightly scans of many small disks, which together exceed the flash, stay scans.

The tester's passes now hit 0%, 37% and then 100%. The test is `a_full_cache_learns_a_file…` in `lab/sim/tests/budgets.rs`.
