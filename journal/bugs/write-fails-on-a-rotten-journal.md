# A write fails when the journal rots under it

Seed 920392327 said `#1446 found every copy damaged`.

Flash was full, so the disk was logging to the journal on the array. A write of 94 sectors was in several parts, and waited 0.43 s for its last one. Meanwhile a sector of the journal went bad, in a record that had no other copy.
By the rule `FailWritesWithLostParts`, a write fails if a record since its first part is known to be lost. Acknowledging it could have promised data that was gone.

The rule did not tell a write's own records from its neighbours', so a large write could fail although its data was whole. The checker was first widened to excuse any write of over 16 KiB that was unanswered when the array failed to read the journal.
A review of the tests found that this hid the bug.

## Fix

A write in several parts now notes each record that commits on the part of its range that has been admitted, and fails only for a hole in one of those.
Its own records would not be enough: once a part has been logged again or overwritten, a sweep lets that part's record go, and the data is only in the later one.

A write that outlives its epoch also depends on all that committed between the two claims, since neither saw where those records lie. It can still fail for a neighbour's loss among them.

## Test

`a_large_write_outlives_the_loss_of_a_record_that_lies_between_its_parts`, in `lab/sim/tests/rules/damaged_flash.rs`, fails under the old rule.
The checker now excuses a large write's error only if the frame that the array failed to read has a record on that write's range.

## Cost

Each commit looks at the disk's writes that have some parts in the log and others to come. A write of several parts allocates a short list. Neither was timed.
