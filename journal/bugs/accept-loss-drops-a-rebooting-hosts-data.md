# Accepting a loss gave up what a rebooting host still had

## How it showed

A disk's owner and mirror both lost their flash, and it rightly said `lost`. An earlier owner had all of its older dirty data, and was merely rebooting. `status` did not name that host,
and `attach --force --accept-loss` voided its data too.

Found by the review of eb67427.

## Cause

The first reason that a takeover found decided whom it waited for. The one about the last writes looks only at the write set.

## Fix

A reason that waits for nobody is given every holder that may return, whichever reason it is. That does not depend on a gap in the log: repair copies to holders outside the write set, so a silent
one may know of the only commit point that would show a gap.

## Test

`no_loss_is_reported_or_accepted_while_an_earlier_holder_may_return` in `takeover/verdict.rs`.

## Cost

The operator must start or retire every holder before a loss can be accepted.
