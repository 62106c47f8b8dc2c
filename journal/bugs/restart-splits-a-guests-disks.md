# A restart of the source split a guest's disks between its two copies

A tester of libvirt broke a migration at its switch-over, let one disk follow the guest, restarted the source's daemon, and resumed the guest there. Its write to the second disk was acknowledged.

## Cause

Only memory had the fact that one disk had followed that run of the guest.

## Fix

A daemon that starts reads the entry of each disk that it had offered. One that has arrived elsewhere names the run that it followed. Until each is accounted for, the writes of a guest that is migrating away wait.
A disk whose handover may be under way is accounted for only when it has moved, or is served here again, since the destination's swap can land until then.

Having the destination take all disks at once would only have narrowed the window. Storing the fact before a handover would have put etcd or a sync into the guest's pause.

## Test

The stories for the rules `RecallHandovers` and `AwaitFormerHandovers`, in `lab/sim/tests/rules/switch_overs.rs`.

## What is left

A guest that migrates without libvirt has no ticket in any entry. Its vhost-user disks all ask at once, and its NBD disks move together at `--finish`, so only a restart within that moment can split them, and only if its source is then resumed.
