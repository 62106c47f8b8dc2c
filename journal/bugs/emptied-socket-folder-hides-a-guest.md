# An emptied socket folder hid a forced-out guest

## How it showed

A tester of the tickets read it in the code, and a script then showed it. A host whose guest had been forced out restarted its daemon and relay with an empty socket folder. It reported that guest gone, and the guest migrated back.

## Cause

Only the offer's file beside the sockets named the QEMU. Its copy in the state directory was meant for reboots, which no process outlives, and did not follow the clients.

## Fix

The copy is written whenever an attachment's QEMUs change. It leaves tools out, since a tool that had long closed the disk would be awaited after a restart. The ledger was not used, because flash can be lost under a running guest.

## Test

`a_running_qemu_is_remembered_although_the_directory_is_emptied` in `crates/frontend/src/offer_log/mod.rs`.

## Cost

One small synced write, in the background, when a QEMU comes or goes. If both folders are erased under a guest, the host knows of it only once it has reconnected.
