# A failed start overwrote the ticket of a guest whose name was a number

## How it showed

A tester of the hook ran a guest named `2`. Another guest's start got libvirt's id 2, and failed. The first could then neither migrate nor be restored.

## Cause

The hook names a run to `virsh metadata` by its id. Once no run has that id, `virsh` takes it for a name.

## Fix

The id is written after a newline, which `virsh` skips before a number and libvirt allows in no name.

## Test

`a_failed_start_leaves_the_ticket_of_a_guest_that_is_named_like_its_id` in `lab/e2e/tests/guests/tickets.rs`.

## Cost

None.
