# Reads waited without end for a guest that had reset its disk

## How it showed

A tester of the front ends unloaded a vhost-user guest's driver while its daemon was being restarted. Every other client's read then waited for as long as that QEMU ran.

## Cause

After a restart, others' reads wait until each guest that was running has started its rings again. A device that was reset meanwhile never does.

## Fix

The relay notes whether each ring was empty as it stopped. If all were, it adds `RESET_OWNER` to the hand-over, and the daemon stops waiting. Earlier releases accept that message, which does nothing to stopped rings.
The relay need not tell a reset from a pause: an empty ring has nothing to repeat in either case.

## Test

`a_device_that_stops_while_no_daemon_runs_is_awaited_only_if_it_has_an_unfinished_request` in `crates/frontend/tests/frontend/company.rs`.

## Cost

None. Reads still wait if the guest reset its device with a request unfinished, or while it had no relay.
