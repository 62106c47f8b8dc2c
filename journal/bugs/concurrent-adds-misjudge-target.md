# Two `disk add` commands at once misjudged a target

## How it showed

Two commands for one LUN on tgt overlapped. One recorded that the target has PREEMPT AND ABORT, which it has not. At the disk's first takeover, no host could log in.

Found by the review of eb67427.

## Cause

One trial removed the other's key. The other's second session then took the LUN without preempting anybody, and its success passed for that of a PREEMPT AND ABORT.

## Fix

A trial counts only if its first key held the reservation through every portal, and its second session preempted that key or a higher one. Otherwise the command starts again,
after a random pause. So it does if it meets a rival's key, or if its trial write gets through after the reservation has gone.

## Test

`a_trial_whose_key_another_trial_removes_does_not_misjudge_the_target`, in `crates/array/tests/iscsi.rs`.

## Cost

Commands that overlap take up to a second longer for each round.
