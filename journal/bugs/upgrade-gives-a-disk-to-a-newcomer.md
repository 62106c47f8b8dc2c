# An upgrade gave a running guest's disk to a newcomer

A tester of second writers found this. A manager had connected two vhost-user sockets under 0.6.0, and a guest ran on one. The daemon was restarted as the new build, and a second QEMU set the other socket up meanwhile.
Only one of them wrote afterwards, but it could be the newcomer. The running guest then lost its disk.

## Cause

0.6.0 records only the process that has connected, and not the socket. So [neither connection had a place](restart-lets-an-unjudged-vmm-write.md), and whichever was handed over first got it.

## Fix

A relay serves no request, so only a guest that a daemon has admitted has rings that have moved. If the record may hide a guest, a connection whose rings have not moved is judged only once a guest has its place, or once the old relay has exited.
The code is in `crates/frontend/src/frontends/precedence.rs`.

To refuse such a connection at once would have been simpler. But a guest that has just reset its device looks the same, and would have lost its disk with no rival at all.

## Cost, and what is left

That guest now waits until the old relay has handed over all of its connections, those of other disks too. This happens only in the upgrade from 0.6.0, and not to a QEMU that connects by itself.

The order is still chance if neither connection's rings have moved, or if both have, as when the newcomer has arrived by migration. By the code, a newcomer can also come first with a connection that it makes after the restart, if it has the guest's own manager or that manager has exited. In each case only one writes.

## Test

`a_guest_that_the_previous_release_served_keeps_its_disk_from_a_newcomer_that_is_handed_over_first` and the test after it, in `crates/frontend/tests/frontend/gate.rs`.
