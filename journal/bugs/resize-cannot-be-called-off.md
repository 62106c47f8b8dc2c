# An interrupted resize went on

## How it showed

A resize to a mistyped 300 GiB was interrupted while the owner zeroed the new space. The disk, which can never shrink, got that size all the same. Until then every other change waited.

Found by the review of eb67427.

## Cause

A change runs in a task of the claim, so that no write of zeros is left on its way. That task never looked for its caller once it had begun.

## Fix

It ends when its caller has gone: at each wait for the array, etcd or a drain, between two requests to the array, and once more before the switch. It finishes the request that it has begun, and if the array
goes away in the middle of one, the next change waits for the array too.

The first version also called off a resize that had timed out. But a command that times out is promised to have only stopped waiting, and one with a short `--timeout` would never have finished. So the command tells the host when it will
time out, and from 1.5 s before that the resize no longer depends on the connection. A change of copies or policy is [never called off](timed-out-set-is-called-off.md).

## Test

`a_change_whose_caller_has_gone_is_not_made_and_holds_up_no_other` and `a_resize_that_is_called_off_at_any_step_leaves_the_disk_fit_for_a_smaller_one` in `lab/sim/tests/changes.rs`, and
`a_resize_goes_on_after_a_timeout_but_not_after_an_interrupt` in `lab/e2e/tests/resize.rs`.

## Cost

A resize that is interrupted and repeated zeroes from the start again. One that has timed out cannot be called off. The admin API has a new parameter, `go_on_after_ms`. An RBD image, or a file of the test array, keeps what it has grown by.

## Attack

Interrupts in the last steps lost nothing: see [the account of the hold](change-stops-guest-for-outage.md). Calling off a change of copies at its timeout [broke a promise](timed-out-set-is-called-off.md).
