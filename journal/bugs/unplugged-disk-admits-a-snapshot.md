# An unplugged disk admitted a snapshot of memory

## How it showed

A tester of the clients took a snapshot of a guest's memory. The guest wrote on, unplugged its disk, and was destroyed. The snapshot was restored on another host, and overwrote the newer data.

## Cause

The hook ended the ticket only on the disks that the definition still had.

## Fix

At the end of any run, the hook looks for its ticket among its host's disks and in its guest's group, and ends it on those that the definition lacks. The disk need not be attached there any more.

## Test

`a_guest_does_not_go_back_to_a_snapshot_on_a_disk_that_it_has_unplugged` in `lab/e2e/tests/guests/tickets.rs`.

## Cost

Every guest's end reads etcd, and waits up to 5 s for it, even if the guest has no disk of Tandem's. Nova's do not.
