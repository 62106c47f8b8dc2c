# A resumed guest could not hot-plug a disk that was failed over

## How it showed

A tester of the hook failed a spare disk over, restored a guest on its new host, and named that guest with `--guest`. The hot-plug was hung up on for as long as the dead host stayed away.

## Cause

The QEMU had `-incoming` and was younger than the attachment, so it passed for one that might bring the forced-out guest.

## Fix

The process that `--guest` has named is not judged as a new arrival.

## Test

`a_restored_guest_hot_plugs_a_disk_that_was_forced_from_a_dead_host` in `lab/e2e/tests/guests/tickets.rs`.

## Cost

None.
