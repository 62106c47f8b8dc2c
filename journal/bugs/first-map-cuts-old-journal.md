# A disk's first map overwrote frames that a recovery needed

No release had this bug.

## How it showed

A host without mirrors wrote 64 MiB to its journal on a tgt LUN, so that the ring had just wrapped. Destage caught up, and the disk got its first checkpoint. Then etcd and all flash were lost.
After `disk add --recover`, the attach was refused: "4559360 bytes of acknowledged writes are on no holder that answers". The same run without the checkpoint lost nothing.

## The cause

A disk's first checkpoint gives the end of the ring to the maps of written chunks. It does so only if the entry's head has left that part. But the superblock's copy of the entry can be one rise of the watermark behind,
and its head was still in the last lap. A recovery from it followed the frames as far as the new map, and found none of those behind it.

Our first two tries, one in the simulator and one on tgt, showed nothing. Both used `disk drain`, which writes the superblock once more at its end. Background destage does not.

## The fix

A frame already waits until the superblock has a head that the frame does not overwrite. A map now does the same, unless the disk has one already (`Rule::SuperblockBeforeMaps`).
If the array refuses the superblock, the checkpoint is made without a map, and the next backup is a full one. Waiting instead would have stopped backups of a disk whose pool is full.

It costs a disk's first checkpoint one read and one write of the superblock. The guest does not wait for them.
At first every disk paid that, and two stories that race a checkpoint no longer reached their races. A ring that has never wrapped has no frame there, so it now skips the wait.
`a_map_cuts_the_journal_that_a_recovery_replays` in `lab/sim/tests/rules` fails without it.
