# Deleting a leftover attachment detached the running guest

## How it showed

A tester of the OpenStack drivers found it on the rig. A live migration failed because `cinder-volume` answered late, and left an attachment at its destination. A second one succeeded.
Deleting the leftover, as the manual advises, took the guest's disk by force.

## Cause

Cinder tells a driver only the connector of the attachment that it deletes. The driver took the first attachment on that host that had an address. The leftover had none, so the live one was taken for it.
A detach also aborted a migration although another attachment was at its destination.

## Fix

The driver adds a random value to each connector, which Cinder stores and hands back at the detach. Connectors that were stored without one may be alike. Then the one without an address is taken to be deleted first.
Nothing is ended on a host while another attachment there has an address.

Counting a host's attachments would have spared the guest too, but a leftover would then keep a real detach from ending access.

## Test

`test_deleting_a_leftover_attachment_spares_the_guest_on_its_host` in `integrations/openstack/tests/volume/test_attachments.py`. `test_a_detach_ends_access_although_an_attachment_is_left_over` guards the other direction.
On the rig, the guest now writes on.

## Cost

None.
