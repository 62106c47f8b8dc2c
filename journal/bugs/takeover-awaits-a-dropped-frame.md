# A takeover waited for a frame that the array had dropped

## How it showed

The simulator found it. In seed 670100479, at a5f79879, a disk said for ever that a record could not be read, although every fault had ended. No data was lost.

## Cause

The last frame of the array journal was only in the array's cache, because its write had failed. The takeover read it, and could not write it again. It then waited for a second host to copy the record to, and meanwhile the array lost power.
A takeover lists the journal once, so every later attempt adopted that record, and asked the array for it in vain.

## Fix

The claim already keeps that frame in memory, in order to write it again. It now reads the frame's records from that copy. They get their copies before any guest sees them, as before.
Listing the journal anew for each attempt would also do, but would read all of it ten times a second during any wait.

At first the copy came from a second read, just after the listing, and the takeover still waited if the array dropped the frame between those two. The test showed that once it tried every moment. The copy now comes from the listing, which saves a read.

## Test

`a_takeover_that_waits_for_a_second_copy_outlives_the_loss_of_its_inherited_frame` in `lab/sim/tests/array_errors.rs` fails without the fix.

## Cost

There is none, unless a frame could not be written again.
