# On LIO, a trim with a ragged end waited while the pool was full

## How it showed

By reading, and then on LIO over a full dm-thin pool. A trim that began or ended inside an unallocated granule stayed dirty, so a drain waited, and so did a write-through guest.
[The fix for cached zeros](repeated-trim-trusts-cached-zeros.md) had brought this about.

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

The end still waits on a LUN that reports no write cache and cannot say that it is full, since LIO's `fileio` without `write_back` keeps failed writes in its page cache. It waits on `fileio` over a block device too, where only the flush fails.
A discard there leaves the page cache as it was, so such a LUN does not keep the promise that unmapping needs. And a full dm-thin pool fails every flush of a LUN whose first granule is unallocated, so that nothing can be destaged to it.
