# A migration shrank a volume that was extended meanwhile

## How it showed

A tester of the OpenStack drivers found it on the rig. While a migration waited behind a clone, the volume was extended, attached, written and detached. The migration said `success`, and the writes past the old size were gone.

## Cause

Cinder copies the size that it read at the start. The driver checked that size only before its wait.

## Fix

The driver checks the size again after the copy, while it keeps attaches out.

## Test

`test_an_extend_fails_a_migration_that_copies_the_old_size` in `integrations/openstack/tests/volume/test_moves.py`.

## Cost

Such a migration fails only after its copy, and must be asked for again. Cinder leaves a volume `in-use` if it was detached during a migration that then fails, so an administrator must reset its state.
