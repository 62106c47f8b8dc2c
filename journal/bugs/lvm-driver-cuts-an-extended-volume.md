# The LVM driver cut off the new part of an extended volume

## How it showed

A tester of the clients found it. A migration waited behind a clone while its volume was extended from 1 to 2 GiB and written. The driver then zeroed 68 MiB at 1 GiB, and cut the only copy to 1 GiB. A backup did the same if `cinder-volume` had died in an extend before Cinder stored the size.

## Cause

The driver took everything past the size in the request's record for Tandem's journal. That record can be hours old, or wrong.

## Fix

The driver cuts where the removed disk ended, under the lock that the removal held. If it finds no disk, as after a crash, it cuts off only a fraction of a GiB. It never cuts below Cinder's size.

A search for other uses of a stale size or record found these, which are fixed too.

| step | what went wrong | now |
| --- | --- | --- |
| An attach on LVM | The disk got the record's size, and its journal lay in data. | It gets the logical volume's size. |
| A migration by the array's driver | LVM copied the old size, and deleted the source. | The size is checked after the drain, and before that deletion. |
| An extend of a plain volume | Ceph shrank a volume that was larger still. LVM refused the size that the volume had, so the record could not be mended. | The first is refused, and the second succeeds. |
| An extend beside other requests | It could overlap an attach or a cut, or grow a migration's old copy. | It holds the `attaching` lock, and is refused once the volume has moved. |
| A backup of an idle volume | Cinder listed it with too small a size. | Its connection is refused. |
| A reimage | An old request undid an extend. One from a snapshot left old data past the listed size. | Both are refused. |
| A migration by Cinder's own copy | A guest's writes during the copy were lost if a backup had removed its disk by the end. | The attachments are compared as well. |

## Test

`integrations/openstack/tests/volume/test_lvm.py` runs Cinder's LVM driver over files, and `test_moves.py` and `test_copies.py` have the rest. None of this has run on real LVM.

## Cost

While Cinder lists too small a size, a backup or a migration is refused until the volume is extended to its real size. A detach waits for an extend of its volume.
With extents of 1 GiB or more, a room that has no disk looks like data. A crash before the cut or a failed `disk add` then leaves the volume one extent larger.
