# A server's resume is refused although nobody has written

A tester of the hook found this.

## How it showed

A volume had had a ticket, from a live migration or an earlier suspend. Its guest could not resume if it had been running since before the hook was installed, if 0.4.0's hook had seen the suspend, or if etcd was away then.

## Cause

The guest's own writes leave the volume's ticket void, and only this release's report of a save issues another. It issued none for a definition without a ticket.

## Fix

A definition without a ticket is saved and checked under a fixed one. That mends the first way.

## Test

`a_guest_without_a_ticket_is_checked_and_its_resume_uses_up_the_save` in `lab/e2e/tests/guests/nova.rs`.

## What is left

The other two ways, which `lab/known-issues/novas_resume_is_refused_unwritten.py` shows. `disk attach --resume` lets the guest in.
A void ticket does not say who wrote, so passing it would bring back [the overwrite](restored-guest-at-printed-address-overwrites.md#novas-guests). Giving each volume the definition's ticket while the guest runs has not been tried.
