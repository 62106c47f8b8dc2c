# `recover` could not repeat its own fence

## How it showed

One connection to the SAN dropped just after a recovery had fenced a LUN. Every later try failed with "another session has used this token", and the disk stayed stopped.

Found by the review of eb67427.

## Cause

Each recovery of an era fences with the same token, and a LUN refuses a key that it has already. The fence also took any higher key for success, though a key that is
merely registered stops nobody.

## Fix

The fence is in place if the copy of the fence, which a login writes last, is at or above the token, and no lower key holds the reservation. It is also if an owner of a later epoch holds that.
Otherwise the recovery fences with the next key above those on the LUN. It never climbs into a later epoch, whose owner may be alive.

## Test

`a_recoverys_fence_can_be_repeated_wherever_it_was_cut_short`, in `crates/array/tests/iscsi.rs`, fails the fence at each of its commands in turn.

## Cost

The next key reads as a fence of the next era, so a later recovery skips that era.
