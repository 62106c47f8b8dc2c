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

## Packing the records

Pacing was not enough. With 110 MB dirty and 60 operations a second, each of 32 overwrites in flight waited for half a minute. An invalidation record says a few numbers, but fills a sector of flash, and took as much of the journal.

| option | gain | verdict |
| --- | --- | --- |
| Use more than a quarter of the journal. | Twice the room, at most. | The rest is needed for writes in flight and for a takeover's tail. |
| Destage a whole region, and invalidate that with one record. | Nothing for the first overwrite in each region. | Not built. |
| Rewrite the journal compactly when it fills. | The most. | Not built: it needs a second place, and a swap to switch to that. |
| **Pack up to 28 records into a frame of one sector.** | 9 times the room for one overwrite at a time, and over 200 times for a deep queue, on 4K sectors. | Built, in format 2 (`log/src/frame/packed.rs`). |

A reader makes the very same records from the frame, so nothing else had to change. The writer unpacks each frame before it uses it, and writes an ordinary one if any byte differs.

Pacing had to change with it. Each waiting write had counted as a whole sector, so writes would have been let go one by one, and never have shared a frame. They now count as a 28th of one towards the pace, and as a whole one towards the hard limit.

The test is `a_deep_queue_of_such_overwrites…` in `lab/sim/tests/scarcity.rs`. The simulator's two checkers that read the journal had to learn of packed frames, and reported unprotected writes until they did.

**What is left.** About 8,000 frames are spread over the drain of the log. So an overwrite waits for a second once that drain takes over two hours, and longer in proportion.
