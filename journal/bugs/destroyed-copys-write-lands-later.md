# A destroyed copy's write landed on newer data

## How it showed

A tester of the clients cut a destination off at the switch-over, and destroyed the copy there, as the runbook says. When the migration was later repeated, or the source's daemon restarted, that copy's last write landed.

## Cause

A write under an intent waits for the disk, and counts as the guest's arrival. Both outlived the QEMU. [Since a source can keep the disk](cut-at-switch-over-lets-a-stale-guest-win.md), they could wait for ever, and the next migration got the same intent.

## Fix

When an intent's QEMU goes, its waiting writes fail and its arrival is forgotten. A new intent for each run would not have covered the restart.

## Test

`the_write_of_a_copy_that_is_destroyed_at_its_destination_never_lands` in `lab/sim/tests/rules/tickets.rs`.

## Cost

None: those writes had not been answered.
