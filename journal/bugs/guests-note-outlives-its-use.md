# A guest's note kept a disk that the guest no longer had

## How it showed

Testers of the hook and of upgrades found two cases. A guest unplugged a disk, whose next guest could then start on no other host. And a guest that stopped under the hook of 0.3.0 could start nowhere else after the next upgrade.

## Cause

The hook's note of a run stands in for a QEMU that has yet to connect. The daemon believed it until the entry had that run's ticket, and again once the ticket had gone.

## Fix

At `started`, the hook takes each disk out of the note if the daemon has seen the guest's QEMU on it. From then on the daemon's own record of its clients decides.
Marking every note at `started` would have freed the disks of a QEMU that the daemon cannot see, whenever that had no connection.

## Test

`a_disk_that_its_guest_has_unplugged_is_free_for_a_guest_on_another_host` in `lab/e2e/tests/guests/tickets.rs`.

## Cost

One call to the host's own daemon for each disk at a start. A note that 0.4.0's hook wrote is believed as before.
