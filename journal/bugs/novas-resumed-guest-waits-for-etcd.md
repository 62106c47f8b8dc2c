# A resumed server's first write waited for etcd

A tester of the hook found this.

## How it showed

A guest of Nova's was suspended and resumed. etcd went away later, and the guest's first write to a volume waited until it was back.

## Cause

The volume kept the save's ticket, which a write had to void in etcd first.

## Fix

The hook gives the volume the new run's ticket when QEMU has started, as for any other guest.

## Test

`a_guest_without_a_ticket_is_checked_and_its_resume_uses_up_the_save` in `lab/e2e/tests/guests/nova.rs`.
