# A refused `disk add` left a sector in another disk's data

## How it showed

A disk of 200 MiB was detached, and its tgt restarted, which ended the reservation. A disk of 32 MiB was then added on the same LUN by mistake. That was refused, but only after it had written and unmapped a sector
at 96 MiB. When the command was killed between the two, the first disk's guest read `TNDMTRY1` where it had had zeros.

Found by a tester of [the fix for trims in a page cache](trimmed-block-stays-in-page-cache.md#attack).

## Cause

The [trial of an unmap](trimmed-block-stays-in-page-cache.md) came after every refusal but one. Only the insertion into etcd, which is last, noticed that the volume was another disk's.

## Fix

`disk add` makes no trial if a disk in etcd has the volume's identity. The insertion then refuses as before. If that disk is removed in between, the new one is untried, which is safe.

## Test

`an_add_that_is_refused_for_another_disks_lun_tries_no_unmap_there` in `lab/e2e/tests/san.rs`.

## Cost

`disk add` listed the disks once more.

## Attack

That check missed a disk that was added after it, [whose data could still get the sector](cut-off-add-writes-in-a-larger-disk.md). The trial now follows the insertion, and the check is gone. The test is as it was.
