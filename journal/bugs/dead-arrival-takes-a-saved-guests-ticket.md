# A dead arrival cost a saved guest its ticket

## How it showed

A tester of the hook crashed a migration's destination. The guest went on at its source, was later saved there, and could then be restored nowhere.

## Cause

The migration was still on record. The hook first finished it at the save. [A later fix](cut-at-switch-over-lets-a-stale-guest-win.md) ended the ticket instead, to keep a stale copy from the disk, because a source's key may not abort a migration.

## Fix

The hook tells its own daemon of the save, and that daemon ends the intent if libvirt had started a guest under it. The ticket stays. A migration that has no such guest stays too, since that is how a saved guest's disk is moved.

## Test

`a_guest_that_is_saved_after_its_destination_has_crashed_can_be_restored` in `lab/e2e/tests/guests/tickets.rs`, and `a_save_at_the_source_shuts_the_destinations_copy_out_and_keeps_its_ticket` in the simulator.

## Cost

A host's key can now call off a migration that libvirt has begun from that host. A daemon of 0.4.0 does not know the step, so restart it when you install the package.
