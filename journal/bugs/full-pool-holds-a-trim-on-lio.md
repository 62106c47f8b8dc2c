# On LIO, a trim with a ragged end waited while the pool was full

## How it showed

By reading, and then on LIO over a full dm-thin pool. A trim that began or ended inside an unallocated granule stayed dirty, so a drain waited, and so did a write-through guest.
[The fix for cached zeros](repeated-trim-trusts-cached-zeros.md) had brought this about.

Who found it was not recorded.

## Cause

A ragged end is always written, which allocates its granule. An unmap of the whole granule stood in for that write only after "out of space", and LIO says NOT READY, as it does for a bad sector.

## Fix

The unmap is unsafe where the zeros that the granule shows may be those of a failed write, which a page cache has kept. The two cases differ in where the write fails. With a write cache, a page cache
takes every write, and only the flush fails. So a target that has one (WCE), and refuses the write command itself, is treated like one that says "out of space": the next try unmaps the granule if all of it
reads as zeros. Once the target has taken zeros for that granule, the refusal is forgotten.

Three other ways were rejected.

- Doing so after any failure loses the trim on a drive that ignores discards.
- Writing a pattern first, to see whether the unmap removes it, could leave that pattern on the disk after a crash. No spare granule is left for it on a LUN that is in use.
- Trying other sectors of the granule, to tell a full pool from one bad sector, is wrong when the whole granule is bad.

## Test

`a_trim_needs_no_space_on_a_target_that_cannot_say_that_its_pool_is_full` in `crates/array/tests/iscsi_errors.rs`. The two tests after it guard against unmapping too readily.

## Cost

Each such refusal takes a MODE SENSE. After a passing failure of the device, a granule of zeros beside a trim can lose its space.

A full dm-thin pool fails every flush of a LUN whose first granule is unallocated, so that nothing can be destaged to it.

## Attack

The end still waited on a LUN that reports no write cache, since LIO's `fileio` without `write_back` keeps failed writes in its page cache. But cached zeros mislead only if the LUN ignores the unmap. So the unmap now also stands in
on any LUN that has been [seen to turn data into zeros](trimmed-block-stays-in-page-cache.md), by `disk add` or by the session. On LIO over a full dm-thin pool, with the write cache off, the trims waited before, and now go on under both policies
(`a_trim_needs_no_space_without_a_write_cache_…`, two tests).

`fileio` over a block device turned out to lose trims even with room in its pool. It is no longer unmapped, so its trims are zeros, and need space as any write does.

**What is left** is a LUN without a write cache that `disk add` could not try, and whose session has not seen data go. A trial needs a granule, which a full pool does not have, and without one nothing tells that LUN from one that would lose the trim.
`still_open_a_trim_waits_in_a_full_pool_on_a_target_that_reports_no_write_cache` shows it.
