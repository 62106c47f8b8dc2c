# After 16 changes in a row, each stopped the guest for 10 s

## How it showed

A script grew a disk in steps. From the seventeenth on, the guest's writes waited for about 10 s in each.

Found by the review of eb67427.

## Cause

A change closes the epoch, and the takeover that follows paid the limit on claims. That limit is meant for hosts that keep superseding one another, and only a new attachment refilled it.

## Fix

A change refills it too, just before its switch. Each refill takes a command of the operator's.

## Test

`the_fortieth_change_in_a_row_is_as_quick_as_the_first` in `lab/sim/tests/changes.rs`.

## Cost

Nothing but the array's speed now limits how fast a script can use up epochs. A LUN's fence has room for 2^28, which is about four million resizes.
