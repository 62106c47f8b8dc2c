# A discard of 16 TB showed as 16 TB dirty

## How it showed

A guest made a file system on a large new disk. `status` then showed more dirty data than the cluster had flash.

## Cause

`dirty_bytes` counted every sector that the index had as dirty, and a trim makes its whole range so.

## Fix

The index also counts its dirty zeros. `dirty_bytes` leaves them out, and `dirty_zero_bytes` shows them, since they do lengthen a drain. `dirty_bytes` is still at least 512 until the
volume has everything, because scripts wait for it to be 0.

Capping the figure at the log's size would have needed no count. But the log also has overwritten records, so one trim would have raised the figure to all of those.

## Test

`a_discard_does_not_count_as_dirty_data_and_is_not_taken_for_clean` in `lab/e2e/tests/commands.rs`. The index's model test checks the count.

## Cost

A change to the index updates one more counter. That was not measured.
