# A frame that was only in the array's cache hid later frames

## How it showed

It was found by reading, after [the trim that trusted the cache](repeated-trim-trusts-cached-zeros.md), and then shown in the simulator. An owner dies while a frame keeps failing on a bad sector. The next owner
reads that frame, and acknowledges a write that only its flash and the next frame have. The target forgets the page, and that owner dies too. The third finds the journal ending before both frames, and the write is lost.

Who found it was not recorded.

## Cause

A takeover flushes and then believes what it reads. But Linux keeps a page that it has failed to write, and the error had already gone to the old owner.

## Fix

Only one frame is ever in flight, so only the last can be such a frame. A takeover writes it again, durably. If that meets a bad sector, the frame does not protect the adopted tail, which then gets copies on flash.
No frame is appended until the last one has been written again, or the watermark has passed it. Meanwhile writes commit only at mirrors. A migration's destination keeps that rule too, since its source
may never have succeeded.

A first attempt never counted an inherited frame as a copy. That made takeovers depend on other copies even when nothing had failed, and broke a story of a resize. A second marked
an unwritable frame as damaged, and the disk then said `lost` although the frame could be read.

## Test

`a_frame_that_was_only_in_the_arrays_cache_hides_later_ones` in `lab/sim/tests/rules`, and `a_frame_that_only_the_arrays_cache_had_does_not_count_as_a_copy` in `lab/sim/tests/array_errors.rs`.

## Cost

Unless the journal is empty, a takeover takes one more read and one more write, and so does the first frame after a migration.

## Attack

Three faults were found in the simulator, and each has a story in `lab/sim/tests/array_errors.rs`.

| what happened | now | story |
| --- | --- | --- |
| A mirror had committed the frame's records, and repair counted the frame as their copy. One more host's death lost an acknowledged write. | Repair counts only frames that are known to be durable. | `repair_does_not_count_a_frame_that_only_the_arrays_cache_has` |
| The array turned the rewrite down for want of space, and the frame still counted. | It is in doubt until a rewrite has succeeded. | `nor_does_it_count_if_the_array_turns_it_down_when_it_is_written_again` |
| A host with no partner waited for ever to append the tail behind the frame. The fix had brought that. | Such a journal has no room, so the takeover destages the tail. | `a_lone_heir_does_not_wait_for_a_frame_that_cannot_be_written_again` |

By reading, a migration did not hand the doubt on. Its destination now writes the frame again as it opens: `a_migration_does_not_make_such_a_frame_count`.
