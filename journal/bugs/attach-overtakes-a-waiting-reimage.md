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

## What is left

An attach that reaches the driver before Cinder has told it of the reimage still gets the old contents. The reimage then fails, unless the guest has already left.
