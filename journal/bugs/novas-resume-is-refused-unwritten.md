# A server's resume is refused although nobody has written

A tester of the hook found this.

## How it showed

A volume had had a ticket, from a live migration or an earlier suspend. Its guest could not resume if it had been running since before the hook was installed, if 0.4.0's hook had seen the suspend, or if etcd was away then.

## Cause

The guest's own writes leave the volume's ticket void, and only this release's report of a save issues another. It issued none for a definition without a ticket.

## Fix

A definition without a ticket is saved and checked under a fixed one. That mends the first way.

For one release, a managed save that the hook had not marked was resumed unchecked. That missed a tool's write, so [it is now refused too](saved-guest-resumes-on-another-disk.md#every-restore-needs-a-ticket).

## Test

`a_guest_without_a_ticket_is_checked_and_its_resume_uses_up_the_save` and `a_suspend_that_was_not_reported_is_resumed_only_if_the_operator_vouches` in `lab/e2e/tests/guests/nova.rs`.

## Cost

A suspend under 0.4.0 needs `disk attach --resume`. So may one whose host lost power after libvirt had written the managed save and before it called the hook.

## What is left

etcd is away at the suspend, and the guest has booted or hot-plugged the volume since that last had a ticket, if it ever had one. `lab/known-issues/novas_resume_is_refused_unwritten.py` shows it, and `disk attach --resume` lets the guest in.
A guest that has arrived or resumed holds its volumes' tickets, and is not affected.

| weighed | why not |
| --- | --- |
| Pass a void ticket if the report failed. | It does not say who wrote, so that brings back [the overwrite](restored-guest-at-printed-address-overwrites.md#novas-guests). |
| Report the suspend once etcd is back. | A tool needs no etcd to write to a volume whose ticket is void. |
| Give each volume a ticket at a boot. | A hard reboot during an outage of etcd could then not write, which is likelier than a suspend. It would also miss a hot-plugged volume. |
