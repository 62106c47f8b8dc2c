# Reads waited for a summary although every record was there

## How it showed

A drive dropped the write of one segment's summary, so the label was still in its place. When that mirror took the disk over, all reads waited.

Found by the review of eb67427.

## Cause

The label was taken for a summary with no records. A summary that was garbage did better, since the segment was then read through.

## Fix

A segment that ends in its label is read through as well.

## Test

`a_segment_whose_summary_never_replaced_its_label_is_read_through` in `lab/sim/tests/damaged_segments.rs`.

## Cost

None.

## Attack

Under three writers, all of a mirror's 53 summaries were put back to their labels, and the owner was killed. Every block was read, whether the mirror was restarted first or not.

With another segment's summary in each place, all reads still waited. A sector has such a summary if the drive drops both of its writes, or misdirects one. So a summary from flash is now used only if it lists
the position for which it is read, and otherwise the segment is read through (`a_segment_that_ends_in_a_summary_of_other_records_is_read_through`). A start already made such a check.

A tester then ran five rounds of the audit's guests and checker at 4abad847. In 30 episodes, 13,801 summaries on one holder were shuffled, moved on by a segment, put back to older ones, or replaced by the other holder's.
That other holder was wiped, and in 17 episodes the first was restarted too. Every sector read back right. Not tried: another disk's label in place of a summary, which a start believes.
