# A snapshot had the size of a later extend

## How it showed

A tester of the OpenStack drivers found it on the rig. A volume of 1 GiB was extended to 2 while its snapshot waited for the drain. Cinder listed the snapshot, and a volume made from it, with 1 GiB, but that volume's guest saw 2.
A retype then copied only the first.

## Cause

A checkpoint fixes a disk's contents, but the array copies the volume at the size that it has after the drain. On LVM such a copy would also have had its journal in another place than the one that the driver erases.

## Fix

The driver compares the volume's size on the array with the one that Cinder has for the copy, before and after it is made, and deletes a copy that may be too large.
Cinder's own copy for a retype is refused likewise, which protects volumes that were made too large earlier.

Having the extend wait for the `copying` lock would keep the snapshot. But the volume would be `extending` for hours, and Cinder gives such a volume no new attachment, so its server could not be evacuated.
The lock is not fair either, so an extend could still pass a second snapshot.

## Test

`test_a_copy_of_a_volume_that_was_extended_meanwhile_is_deleted` in `integrations/openstack/tests/volume/test_copies.py`, and `test_cinder_may_not_copy_part_of_a_volume_that_is_larger_than_it_knows` in `test_moves.py`.
On the rig, the snapshot now ends in `error`.

## Cost

An extend fails the volume's unfinished copies. A volume that is larger on the array than Cinder knows must be extended before it can be copied. Each copy asks the array for a size twice.
