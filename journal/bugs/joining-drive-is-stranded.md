# `host drive add` never returned if the other drive died meanwhile

## How it showed

The simulator's seed 660442446, and then a tester of the drives, had a host's only drive die while a second was being formatted. The command never returned, and the new drive said `starting`, with no reason.

## Cause

A drive joins only once an earlier member lists it. The command checked for such a member only before it formatted.

## Fix

The drive is shown as `unused`, with the reason and the way out, and the command is refused once that has lasted 10 s. The drive still joins if the other works again.
It cannot join alone: a start that found only the old drive would take that for the whole set.

## Test

`an_addition_is_refused_if_the_only_other_drive_dies_meanwhile_and_ends_if_that_returns` in `lab/e2e/tests/drives.rs`.

## Cost

There is none.
