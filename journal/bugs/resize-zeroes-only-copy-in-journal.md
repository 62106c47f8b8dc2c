# A resize zeroed the only copy of a write

## How it showed

A write was acknowledged from the array journal, and its owner was then destroyed. The array failed one read of that frame, for a moment. `disk resize` went on to
switch to the new journal, and zeroed the old one. The write was gone for good, and the disk said `lost`.

Found by the simulator, and traced to its cause by the review of eb67427.

## Cause

A frame that has failed a read no longer counts as a copy. The list of records that must be copied or destaged before the journal moves was made from the frames that
count, so it left out the record that needed the journal most.

## Fix

That list is made from every frame, readable or not (`Owner::short_without_journal`). The resize waits until the record has its copies, or is destaged.

## Test

`a_resize_keeps_a_journal_that_has_the_only_copy_of_a_write_and_cannot_be_read` in `lab/sim/tests/changes.rs`.

The first script sets its read error after the takeover, and so races with the destage of that write. On a busy machine it lost that race at eb67427 too. A copy set the error first, and let only the takeovers' scans of the journal through.
At eb67427 the write was gone in both of its runs. At 05f398ff the disk said `lost` and the resize waited. Once the error had passed, the guest read the write.

## Cost

A disk cannot grow while its journal has the only copy of a write and cannot be read.

## Attack

Disks on tgt were resized 71 times under a writer, and a clone on Ceph 32 times. Most resizes met a fault at a random instant: the owner was killed, or paused and replaced, the array or etcd stalled, or the command was killed. Some were of a
detached disk. After each, writes went through the journal, the owner's flash was destroyed, and another host read the whole disk. Every block was right, and the new space was zeros where the volume had had junk.
