# An attach overtook a reimage that waited for a copy

## How it showed

A tester of the OpenStack drivers found it on the rig. While a reimage waited behind a clone, a guest attached, read the old contents, wrote and left. The reimage then discarded its writes.

## Cause

The reimage kept attaches out only once the copy had ended.

## Fix

A reimage takes a third lock before it waits, and an attach needs that lock too. Taking `attaching` earlier would deadlock, since a holder of `copying` may need it. A record in Cinder's database would outlive a crash, and a lock does not.

## Test

`test_no_guest_overtakes_a_reimage_that_waits_for_a_copy` in `integrations/openstack/tests/volume/test_moves.py`.

## Cost

The attach fails if the copy and the reimage outlast `tandem_attach_timeout`.

## A guest that came and left before the driver heard of the reimage

Reading the fix showed that such a guest's writes were still discarded. Cinder's API marks the volume `downloading`, asks Glance, and only then tells the driver. An attach overwrites that status, so the driver cannot make it wait.

The reimage now fails if the volume's status has changed since its request, and a server has connected since that request's time. Cinder keeps the rows of deleted attachments.
The status alone would fail a reimage for an attach that has only been reserved, which can still wait. The times alone would trust the controllers' clocks in every rebuild.

Test: `test_a_late_reimage_fails_only_if_a_guest_has_come_since_its_request`, in the same file. It caught the first version, which compared a time that has a zone with one that has none. It was not run on a whole OpenStack.

Cost: Cinder leaves such a volume in `error`, with the guest's data. The controllers' clocks must agree to within the time that an attach takes.
