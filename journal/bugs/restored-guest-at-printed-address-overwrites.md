# A guest was restored unchecked if its disk was at a printed address

## How it showed

A tester of the hook saved a guest whose disk was at the address that `disk attach` prints. A tool wrote to the disk, `virsh restore` succeeded, and the guest overwrote that write.

## Cause

The hook looked only for fixed addresses. A second hole was behind that: a hot-plugged disk took its guest's ticket only if it had had one before, so no write could void a new disk's.

## Fix

The hook looks a printed address up among its host's attachments, since the address has only 32 bytes of the name. It gives that disk tickets and checks them, and still neither attaches nor moves it.
A hot-plugged disk takes its guest's ticket whether or not it has had one. Refusing every such restore would have broken the manual's hot-plug for guests that are saved when their host shuts down.

## Test

`a_disk_at_its_printed_address_is_checked_when_its_guest_is_restored` and `a_new_disk_that_is_hot_plugged_at_its_printed_address_is_checked_too` in `lab/e2e/tests/guests/tickets.rs`.
The simulator has `a_hot_plugged_disk_that_has_never_had_a_ticket_takes_its_guests`.

## Cost

Such a guest now needs etcd to start. One that started with no disk of Tandem's, and was given one without `--guest`, needs `disk attach --resume` to be restored.

## A guest that 0.4.0 had saved was refused

A tester saved such a guest under the previous release's hook, which gave its disk no ticket. This hook refused to restore it if the disk was ever forced, or had had another guest's ticket.
Skipping the check for a definition without the element `disks` was rejected at first. A void ticket does not say when it became void, so the same memory would also be restored after a later guest had written to the disk.

But the refusal broke what 0.4.0's manual allowed, so the check is now skipped where it can know nothing. The count of forces is ignored, since a force would have ended the address. A void ticket is ignored only if the guest has no disk at a fixed address,
from which the printed one would have taken its ticket. Another guest's valid ticket still refuses it. That one restore is as unchecked against writes as it was under 0.4.0, and every later one is checked.
That allowance [has since been removed](saved-guest-resumes-on-another-disk.md#every-restore-needs-a-ticket).

## A guest on a backing disk never started

A tester of the clients gave a guest a qcow2 file whose backing image was a printed address. libvirt adds the backing chain after `prepare`, so `started` found a disk and no note, and refused every start.
`prepare` now leaves that note for every guest, at no other cost. The test is `a_guest_starts_on_a_file_whose_backing_image_is_a_disk`.

## Nova's guests

They were left unchecked at first. Nova hot-plugs a volume without `--guest`, so it would have had no ticket or a void one, and its guest's rightful migration would have been refused.
Noting which addresses had been given a ticket would have missed every hot-plugged volume.

A volume now gets its ticket when the guest is saved, if the guest's address is still the attachment's, and the hook checks only restores (`libvirt/nova.rs`). Boots, hot-plugs and migrations are as they were.
The test is `a_volume_is_checked_when_a_guest_of_novas_is_restored`. It has libvirt and Nova's metadata, and no OpenStack.

A resume now needs etcd. If etcd or the daemon is away for 30 s at a save, the resume is refused until `disk attach --resume`, or goes unchecked if the volume has never had a ticket.
