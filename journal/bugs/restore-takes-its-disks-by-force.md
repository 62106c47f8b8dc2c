# A restore took its disks by force, and so refused itself

## How it showed

A tester of the hook stopped a saved guest's old host between the hook's `restore` and its `prepare` on another. The guest could never be restored again.

## Cause

`prepare` could not tell a restore from a boot, which may take a silent host's disks. That force voided the saved guest's ticket.

## Fix

`restore` leaves a note for the next call, with the ticket of the saved definition. `prepare` passes it on in the note of the run, and the daemon then refuses to force.
The existing `.restoring` file would not do: it outlasts a failed restore, and would have kept the guest from being booted instead.

## Test

`a_restore_takes_no_disk_by_force_from_a_host_that_stops_between_its_calls` in `lab/e2e/tests/libvirt_hook.rs`.

## Cost

If libvirt gives a restore up between the two calls, one boot from the same definition does not force either.
