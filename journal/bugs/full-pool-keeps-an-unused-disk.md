# A disk that had never been opened could not be removed from a full pool

## How it showed

A tester of the arrays added a disk, filled its Ceph pool, and ran `disk remove`, which failed for lack of space.

## Cause

A removal takes the fence. The fence's object was made at the first fence, and a full pool makes no object.

## Fix

`disk add` makes it, with the lowest token, once the disk is in etcd. Removing the disk without a fence would have left the image open to a first owner that was paused.

## Test

`a_disk_that_has_never_been_opened_is_removed_on_a_full_pool` in `lab/e2e/tests/arrays/ceph.rs`.

## Cost

One more login in `disk add`.

## What is left

An unused disk that was added before this fix, before an upgrade from 0.3 was committed, or while its pool was full, still needs `--keep-fence` there.
