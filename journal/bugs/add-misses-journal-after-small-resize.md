# `disk add` misses a forgotten disk that had last grown by a little

**Narrowed, and still open.**

## How it showed

A disk of 16 MiB had grown by 68 KiB. etcd and every ledger had lost it, the target had lost its reservation, and an acknowledged write was in its journal. `disk add --size 100M` made a new disk, and its guest read old data.

## Cause

A resize must move the journal's end, and a small one [reaches no place that `disk add` searches](add-misses-journal-of-odd-size.md#attack). The copy of the fence can then be in any sector.

## Fix

`disk add` now also reads every sector within 128 MiB of the new journal's end, and in the LUN's last 128 MiB. That finds the disk if the operator gives the size from before the small resizes, or one near it, and at any size
if the disk about fills its LUN. It also helps disks that 0.2.0 laid out. A piece of those ranges that has a bad sector is passed over.

It is still missed if the size is far off and the LUN has much room to spare. These ways to close that were weighed, and none was built:

| way | why not |
| --- | --- |
| Read the whole LUN. | Each `disk add` of 300 GiB would read all of that from the shared array, since nothing tells a LUN that needs it from one that does not. |
| Leave a sign at a searched place in the ring. | The journal overwrites it, and the middle of a frame cannot be told from a guest's data. |
| Leave a sign at a searched place past the journal. | That is not Tandem's to write, and the LUN may end before it. |
| Move the journal's end by 64 KiB at a time, and search those places too. | Each further step costs as many reads as the whole search, and each such move covers the copy of the fence. |
| End the ring at a searched place, with a sign there, or move only the journal's start. | Either would close it. Both change the entry, the takeover and recovery. |

## Test

`a_forgotten_disk_that_grew_by_a_little_is_noticed_at_a_near_size_or_if_it_fills_its_lun` in `lab/e2e/tests/san.rs`.
[`add_misses_journal_after_small_resize`](../../lab/known-issues/add_misses_journal_after_small_resize.py) shows what is left, now with `--size 400M` on a LUN of 600 MiB.

## Cost

`disk add` of a LUN reads up to 384 MiB more, unless it is given `--accept-loss`.
