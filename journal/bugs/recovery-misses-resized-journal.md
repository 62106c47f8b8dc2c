# A recovery could not open a disk whose resize only its volume knew of

## How it showed

A disk had grown, and etcd lost that together with every ledger that knew of it. `tandem recover` left the disk stopped, whatever loss was accepted. It had to be discarded, with any writes in its journal, and added again.

## Cause

The journal had moved to the new end, and a recovery read the volume only at the size that it knew.

## Fix

If the fence shows that the disk may have grown, the recovery reads the volume from its end for the last superblock. No guest reaches that one. If it is this disk's, and of a later epoch that has served, the volume is read there.
The disk stays stopped in that run, but its entry gets the size, the log and the place of the fence's copy. The next run treats it like any other disk.

Opening it in the same run would have needed the fence and both readings of the volume to follow an entry that changes between them.

The disk still stays stopped if that superblock is damaged, or if a later resize that was given up has left another behind it. An earlier one could then be a guest's imitation.

## Test

`a_second_recovery_opens_a_disk_whose_resize_only_its_lun_knows_of_with_its_journal` in `lab/e2e/tests/resize.rs`.

## Cost

Such a recovery reads all of the LUN that lies past the journal, and takes two runs.
