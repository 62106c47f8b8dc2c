# The roll-back of an RBD image went unnoticed

## How it showed

`rbd snap rollback` put an image back under its attached disk. The next owner served the older data, and nothing said so.

## Cause

All of the image is the guest's, so the superblock and its stamp are in an object of Tandem's own. A roll-back leaves that as it is.

## Fix

A roll-back restores each of the image's objects together with its attributes, and those are none of the image's bytes. So before an owner writes a slot of the superblock, it puts that slot's stamp and its disk's id
in the attribute `tandem.stamp` of the image's first object. When it reads the superblock, it lowers that disk's stamps to the attribute's. From there on all is as on a LUN: the disk stops, goes on if the image is put right, and takes `--accept-restore`.

The evidence is sure. The attribute is written first, so it is below a slot's stamp only if the object has gone back in time. A missing attribute counts for nothing, and so does another disk's.
The write names all of the image's snapshots, as librbd's own do, so that they keep the older stamp. It fails if the object does not exist, since an empty object would hide a clone's parent.

| other evidence | why not |
| --- | --- |
| The image's header | It was tried on Ceph 16.2.15, with the default features and with `layering` alone. The header's keys and attributes, and all that `rbd info` prints, were the same after a roll-back as before. |
| An attribute that is missing | A trim deletes the object and its attributes, and so may `rbd sparsify`, or any program that uses the image while its disk is detached. Each would stop a healthy disk. |
| A digest of a destaged block | The block may be overwritten after its digest was taken, so each such write would first have to withdraw the digest. Whoever rightly writes to a detached image would raise a false alarm. |

## Test

`an_image_that_is_rolled_back_stops_its_disk_until_that_is_undone_or_accepted` in `lab/e2e/tests/arrays/ceph.rs`. The test after it shows that stamps change neither a clone nor its snapshots, and that a trim of the first object is no alarm.

## Cost

Each read or write of the superblock takes one more round trip, and needs the placement group of the image's first object. An image that is rolled back while its disk is detached now needs `--accept-restore`, as a LUN does.

## What is left

A snapshot has no stamp if it is from before the disk's first, or if the first object did not exist at the last stamp before it. That is so of an image whose first 4 MiB have never been written, or have been trimmed, or are still its parent's.
A roll-back to such a snapshot looks like a trim, and is not noticed: `lab/known-issues/rbd_rollback_goes_unnoticed.py`. A snapshot that is taken while the pool is full may get later stamps too.
