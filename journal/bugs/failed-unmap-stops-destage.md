# A trim that the target could not unmap stopped destage

## How it showed

tgt had `thin_provisioning` over a file system that cannot punch holes. One trim held the log for good, and the host ended up writing through.

Found by the review of eb67427.

## Cause

tgt answers HARDWARE ERROR then. The host fell back to plain zeros only after ILLEGAL REQUEST, and repeated any other refusal without end.

## Fix

After HARDWARE ERROR or NOT READY, the session writes zeros to the first sector and tries to unmap again. If only the unmapping fails, the session unmaps no more. Falling back at once would let
a short outage turn all later trims into zeros that fill the pool. The operation is still reported as failed, since the error [may be another write's](neighbour-takes-writes-error.md), and its next try succeeds.

## Test

`a_trim_writes_zeros_on_a_thin_lun_whose_store_cannot_unmap` and `a_trim_that_fails_once_is_tried_again_as_a_trim` in `crates/array/tests/iscsi_errors.rs`.

## Cost

On such a LUN, the first trim of each session fails once and is counted as an error of the array.
