# Deleting a retyped volume's old image discarded its live disk

## How it showed

A tester of the OpenStack drivers found it on the rig. A volume was retyped to another pool, and the old back end restarted while it deleted the old image.
It repeated the delete, and the volume's running guest lost its disk and its dirty data.

## Cause

The RBD driver renames the new image to the old one's name, so two of Cinder's records have the same `name_id`. An image's name is for one pool, but a disk's is for the whole cluster.

## Fix

`records.disk_name` is now the only place that names a volume's disk. If a record's `name_id` is the id of another volume that itself uses that name, the disk is that volume's, and the record has none.

Two other remedies were considered. Comparing the disk's volume with the back end's pool fails for two Ceph clusters whose pools have one name.
Never renaming leaves the records that exist already, and the renames that a back end without Tandem makes.

## Test

`test_deleting_a_migrated_volumes_old_copy_discards_only_that_copys_disk` in `integrations/openstack/tests/volume/test_moves.py`. On the rig, the guest now writes on through the repeated delete.

## Cost

One more query of Cinder's database in each step on a volume that has a `name_id` of its own.
