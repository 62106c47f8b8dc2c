# A migration's destination loaded the journal one frame at a time

## How it showed

Found by [the audit](../audits.md#the-runs-at-4abad847), in `storm-without-etcd-513014005`. Two disks had written through for some 20 s on full flash, and had migrated before their indexes had loaded.
Their reads and drains then waited for over 90 s with nothing broken. One index took 109 s to load. Nothing was lost.

## Cause

A write-through's invalidation record commits in the array journal if no flash takes it, and each frame has only the few records of one moment. A takeover lists the whole journal before it loads the index.
A destination whose source has no index to send had no such list, and nor had a checkpoint. They took a step for each frame: a question to the holders, and a read of the array.

That round had set `index_load_pause` to 200 ms, which each step waits, so 109 s are about 545 steps. With the default settings a step costs only those round trips, but a journal can have tens of thousands of frames.
The round's logs do not count frames, so this cause is inferred from them, and from the case below.

## Fix

Once a load has needed one frame, it lists all later ones, in reads of 512 KiB. It then goes on as a takeover's does. A frame that is not intact ends the list, and is read singly as before.

## Test

`a_destination_does_not_load_the_journal_one_frame_at_a_time` in `lab/sim/tests/index_load.rs`. On real processes, with 100 such frames and a pause of 2 s, the destination's first read had no answer in 60 s.
With the fix it took 8 s, and without the migration 5 s. The round's seed and 600 new seeds of the simulator passed with the fix.

## Cost

Such a load may read frames whose records a holder has too, which is at most the journal's 64 MiB.

## Attack

A tester made 700 overlapping writes and zeros on an owner without flash or mirrors, over 400 that were in the log, and killed it. The disk was failed over, migrated, checkpointed and written to while its index loaded, and twice the array was restarted too.
In all six runs the disk, the export and the volume were right, and the first two had been read within 8 s, with a pause of 1 s in each step.
