# A disk waited for ever after it had adopted a frame that the array never took

## How it showed

Found by the simulator, seed 441152179 at f6d062d4 and at 0.3.0. A write-through disk's reads and writes had no answer 270 s after the last fault. No read was wrong.

Every write of one frame of the journal fails on a bad sector, and the disk is taken by force. The new owner reads that frame from the array's cache, cannot write it again either, and opens the disk.
The array then loses power, and the frame with it. From then on the owner reads that place about twice a second.

## Cause

Those reads suggested that the owner was looking for a lost record. That guess was wrong: the takeover had put the record on the flash of two hosts. It was a deadlock.

1. A write-through overlaps the adopted record, so it needs an invalidation record. It holds its range lock until that commits.
2. The disk has no mirrors, so that record needs a new frame.
3. No frame is appended until [the inherited one](cached-frame-hides-later-frames.md) has been written again, or the watermark has passed it. The reads were the attempts to write it again, and found nothing to write.
4. The watermark waits for destage of the adopted record, and destage waits for the lock.

The power cut is not needed. If the journal's sector simply stays bad, the same happens. The resizes and the other faults of the seed played no part.

## Fix

A write-through already waits without its lock, and hurries destage, if the journal has no room for its invalidation record. A journal whose inherited frame has not been written again now counts as having no room.

A frame that waits behind an inherited one also hurries destage. That is for a write elsewhere on the disk that meets a passing medium error, and is logged. Hurrying was not enough:
destage locks more than the dirty blocks, so it waited for that write's lock too. A write-through now tells destage to go around it as soon as it has failed, and not only once it has been logged.
So does a new owner that logs a write-through which the old one left unfinished, which had the same deadlock.

That still left one story hanging. Destage itself had met a bad sector and logged the block again, so it waited for the frame that waited for it. The owner therefore also keeps the frame's bytes
from its first read, and can write them again whatever the array forgets. That alone would do nothing for a sector that stays bad, or for a migration's destination that finds the frame already gone.

## Test

Four stories in `lab/sim/tests/array_errors.rs` each hung before the fix: `a_write_through_does_not_keep_destage_from_passing_a_frame_that_the_array_has_lost`, `nor_from_passing_one_whose_sector_stays_unwritable`,
`nor_does_an_unfinished_write_through_keep_destage_from_passing_a_lost_frame` and `a_write_that_needs_the_journal_has_destage_pass_a_lost_frame_at_once`. A first version of the last used a write-back disk that lost its mirrors, and passed without the fix, because repair hurries destage there.

## Cost

Just after a migration, a write-through over logged data may wait for the one read and write that confirm the last frame, and may start a sweep early.

## A migration's destination had the same deadlock

This was found by reading, and then shown by `destage_does_not_wait_for_a_frame_that_only_destage_can_pass`. The destination has no mirrors, and finds the frame already gone, so it has no bytes to write again. Destage
meets a bad sector and logs the block again. That record needs a frame, the frame needs the watermark, and the watermark needs the pass that is waiting for the record. The repair of the sector did not end it.

Destage no longer logs a block again behind an inherited frame, unless mirrors can commit the record. The block stays due, and destage tries it again each second.

That alone would have lost something: the frame was written again only for a record that waited, and destage now makes none. So the owner also tries while destage has failed writes.
`destage_passes_an_unwritable_block_once_the_inherited_frame_can_be_written` holds that.

Moving the tail back over the lost frame, as a restart does, was rejected. A swap that moves the journal's head past that frame may be on its way to etcd.

## What is left

Both waits end with their cause. While the frame is lost and a sector under its own data stays bad, writes that need the journal wait for that sector or for a mirror.
And a write-back disk with such a frame may start a write-through over the frame's data, and lose all its mirrors before the invalidation record commits. That write waits until a partner is back.
