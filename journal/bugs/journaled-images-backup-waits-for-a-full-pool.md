# A backup of a journaled image waited for as long as its pool was full

## How it showed

A tester of backups filled a Ceph pool. `tandem backup` of a disk whose image had `journaling` then never ended, although `nbdcopy --no-extents` copied the same checkpoint at once.

## Cause

The search for holes calls `rbd_diff_iterate2`, which first flushes the image. That waited for the destage write which the full pool was holding back.

## Fix

While a write is held back, the search answers that the whole range may have data. A search that has already begun gives the same answer once a write is found to be held back. The backup then reads the holes too.

## Test

`a_full_pool_fails_no_append_to_an_images_journal_and_holds_up_no_search_for_holes` in `crates/array/tests/rbd_full.rs`.
