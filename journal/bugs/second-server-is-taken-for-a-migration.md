# The second server of a multi-attach volume was taken for a migration

## How it showed

A tester of the clients found it. A volume had `multiattach` from before its back end was switched to Tandem's driver. A second server's attach succeeded, and its writes waited for ever.

## Cause

Only Cinder's scheduler was told that the back end offers no multi-attach. The driver took any attach on a second host for a live migration.

## Fix

Such a volume gets the array's own connection, as it did before the switch. If a server has it as a disk already, that server can still migrate, and any other is refused.

## Test

The tests with `multiattach` in their names, in `test_attachments.py` and `test_lvm.py` of `integrations/openstack/tests/volume`.

## Cost

A multi-attach volume is not cached. If an earlier driver has made it a disk, its next attach needs the drain to have ended.
