# With no mirror, overwrites stopped until the whole log was destaged

## How it showed

A disk with much dirty data lost its mirrors. After about 4,000 overwrites, none was answered until all of its log had reached the array.

Found by the review of eb67427.

## Cause

Each write-through over a dirty block needs a record in the journal. The journal's room comes back only when the watermark passes its frames, and those are at the end of the log.

## Fix

When the journal starts to fill, half of the room that is left is kept back. Each rise of the watermark gives out as large a part of it as that rise is of the remaining way. Only the admission of a write-through
is paced, so a record that is needed for a write in flight still has all of its room.

That made `bad_sectors_starve_no_frame_of_the_journal` fail, and showed an older hang. Blocks that the array cannot write are logged again so that the watermark can pass, and they stopped at the same room as
guests' writes. Once the journal was that full, nothing could free it. Not pacing while destage fails was tried, and did not help. Such blocks may now use half as much room again.

Invalidating whole regions would need fewer records, and was not tried: one unreadable or unflushed block of such a region would be lost without a word.

## Test

`without_a_mirror_overwrites_go_on_while_a_long_log_is_destaged` in `lab/sim/tests/scarcity.rs`.

## Cost

Overwrites begin to wait at three quarters of the room at which they used to. **The room is no larger.** About 1,000 records, on flash with 4K sectors, are spread over the destage of the whole log. If that takes
hours, each overwrite waits for seconds, times the guest's queue depth, until a mirror is back.

## Attack

In the simulator, 600 overwrites at once on a disk with no mirror were all answered, with a checkpoint, 40 s without etcd and a resize, alone and together. The original script passes. A write-through to a bad sector
could [stop destage for good](stuck-write-through-stops-destage.md), which is fixed.

With a dozen unwritable sectors as well, and writes to those, a few of these writes were never answered. Write-throughs that had begun were not counted against the room, so when some was given out, all that waited
went at once. In a journal of 1 MiB, 600 records overshot the room for blocks that are logged again, and the watermark could not pass those. Each write-through now counts as one record from when it asks for its
lock. The test is `a_deep_queue_leaves_the_journal_room_for_unwritable_blocks` in `lab/sim/tests/scarcity.rs`. The data of writes that go on to fail is still not counted in advance.
