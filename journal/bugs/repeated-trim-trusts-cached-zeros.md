# A repeated trim trusted zeros in the target's cache

## How it showed

A guest zeroed 4 KiB on a thin LUN of LIO with larger granules. The zeros were written, and the flush failed. The second try wrote nothing, its flush succeeded, and the guest later read its old data.

Found by the review of eb67427.

## Cause

The ragged ends of a trim were skipped if they read as zeros. The target's page cache still showed the zeros that it had failed to write.

## Fix

The ends are always written, after the whole granules have been unmapped.

Two cheaper ways were rejected. Skipping the read only after a failed flush does not help the next owner, which knows nothing of that flush. Believing the read when the pool is full brings the bug back
on a target that finds out only at the flush that it has no space.

## Test

`a_trim_writes_its_ragged_ends_although_they_read_as_zeros` in `crates/array/tests/iscsi_errors.rs`.

## Cost

A trim can allocate a granule at each end.

## Attack

**A trim of a whole granule was still lost,** on the same target, whose drive ignores discards. The read-back showed old data, so zeros were written, and their flush failed. The next session unmapped again, and its
read-back showed those zeros from the cache. Now the copy of the fence says that the LUN ignores unmaps, before any zeros are written in place of one, and every later session and owner goes by that
(`no_later_owner_believes_an_unmap_on_a_lun_that_has_ignored_one`). That adds a byte to the copy's format. A resize moves the copy, and forgets the note. The read-back is still only a sample: cached zeros from
some other failed write can fool it, on such a target, if it has never been caught before.

The fix also made a trim with a ragged end wait on a full pool, where trims used to go through. Now the target's "out of space" for such an end is remembered. The next try reads the whole granule while no other write
runs, and unmaps it if it is all zeros. Unlike skipping the end, that is a command that makes the zeros durable. The first try still fails, since its error may be another write's
(`a_trim_with_ragged_ends_needs_no_space_in_a_full_pool`).

This is not done after other errors. LIO reports a full pool as it does a bad sector, and there the read-back after an unmap that was ignored would show the cached zeros again. [A later fix](full-pool-holds-a-trim-on-lio.md) tells most
such cases apart. An end in a granule that has data stays dirty until the pool has room, if the array needs space to overwrite it.

## Cached zeros of another write

The read-back could still be fooled on a LUN that had neither been caught nor been seen to unmap. So zeros that are read now prove nothing there. Until `disk add` or the owner has seen an unmap turn data into zeros,
a trim writes zeros after its unmap, and then unmaps again. If the LUN ignores unmaps, the next flush covers those zeros. If not, their space comes back.

Trying an unmap on a sector of the trim's own range would be cheaper. It was rejected, because a crash in a write-through trim would show that sector to the guest.

The test is `a_trim_of_what_reads_as_zeros_is_written_on_a_lun_that_has_not_been_seen_to_unmap`. The last step of `no_later_owner_believes_an_unmap…` relied on the bug, and now trims real data.

On such a LUN a trim of zeros costs as much as writing them, and can wait for a full pool, until some trim has met data. A LUN that `disk add` has tried pays nothing.
