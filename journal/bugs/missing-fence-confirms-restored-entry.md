# A LUN that showed no fence passed for one that bore a restored entry out

## How it showed

A disk on tgt grew from 8 to 80 MiB. In a power cut the target forgot its reservation, and etcd was restored to an entry at rest from before the resize. With the hosts still off, `disk remove` exited 0,
and put `TNDMFNC1` at 72 MiB, in place of a drained write. `disk checkpoint --release` exited 0 for a checkpoint that had broken.

Found by a tester of the fixes to backups.

## Cause

Both looked for a later fence or superblock where the old entry had them, and found neither, since that place was now the guest's. `drain` and `detach` were refused only because they also read the stamp.

## Fix

If an entry has opened an epoch and its volume shows no fence at all, the volume is no evidence, and [the ledgers](unhalted-etcd-is-believed.md) must confirm the entry. `disk remove` then writes nothing to that volume, which has no reservation to end.

## Test

`a_lun_that_shows_no_fence_does_not_bear_out_an_entry_from_before_a_resize` in `lab/e2e/tests/resize.rs`.

## Cost

With such a volume, both commands wait while hosts in two fault domains are silent, and need the admin's key.

## Attack

An entry from before a disk's first attachment expects no fence, and [was still believed](entry-of-an-unused-disk-is-believed.md). That is fixed.
With every host off, both commands returned at once for a disk that was never attached, for a detached one on a tgt that had been restarted, and for one that was added again on that LUN.

`disk remove` says nothing of a volume that has gone back in time, although `drain` and `detach` fail for it. That breaks no promise, and is left. On the test array it changed no byte of the volume, and once that was put right, the disk was added again with all its writes.
