# An interrupted resize went on

## How it showed

A resize to a mistyped 300 GiB was interrupted while the owner zeroed the new space. The disk, which can never shrink, got that size all the same. Until then every other change waited.

## Cause

A change runs in a task of the claim, so that no write of zeros is left on its way. That task never looked for its caller once it had begun.

## Fix

It ends when its caller has gone: at each wait for the array, etcd or a drain, between two requests to the array, and once more before the switch. It finishes the request that it has begun, and if the array
goes away in the middle of one, the next change waits for the array too.

## Test

`a_change_whose_caller_has_gone_is_not_made_and_holds_up_no_other` and `a_resize_that_is_called_off_at_any_step_leaves_the_disk_fit_for_a_smaller_one` in `lab/sim/tests/changes.rs`.

## Cost

A resize that is repeated zeroes from the start again, so a `--timeout` that is shorter than the zeroing never lets it finish. The default is 30 days. An RBD image, or a file of the test array, keeps what it has grown by.
