# The window of small writes fed itself

A tester of the data path ran eight write-through disks at a depth of 128, on an array of 300 operations a second. `disk resize` did not end in 100 s, where it had taken 13. A quiet neighbour waited up to 8 s for a write, and `status` called the array unreachable.
No release had this bug.

## Cause

The window had just been made to [follow the round trip](../repair-and-bulk.md#the-window-of-small-writes), which it took from the quickest recent write. But where writes queue for the array, even the quickest has waited behind a whole window.
So the window grew to its limit of 256, and the last steps of a change missed their time limit at each try.

## Fix

The window also holds no more than the host has answered in the last 50 ms. A far mirror answers that many, and a queue for the array does not.

## Test

`a_queue_that_the_window_itself_makes_holds_only_what_is_answered_in_a_span`, in `crates/frontend/src/small_window.rs`. The tester's resize now takes 16 s, and the neighbour waits 1.0 s.
