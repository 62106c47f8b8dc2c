# An attach did not wait for a reimage from a snapshot

## How it showed

A tester of the OpenStack drivers found it on the rig. A volume was reimaged from a server's snapshot, and attached a second later. The guest got the old contents.

## Cause

Cinder makes this copy itself, through a temporary volume, and never calls `copy_image_to_volume`.

## Fix

The driver holds a reimage's locks from the making of that temporary volume to its deletion, which Cinder also does after a failure. The volume's status is no guide, because an attach overwrites it.

## Test

`test_no_guest_overtakes_a_reimage_from_a_snapshot` in `integrations/openstack/tests/volume/test_moves.py`.

## Cost

This reimage still drains first, so an attach can time out behind it. The fix overrides a private method of Cinder's.

## What is left

An attach that reaches the driver before Cinder has told it of the reimage still gets the old contents. The reimage then fails, unless the guest has already left.
