# A revert on LVM kept later writes

**Found by** a tester of OpenStack, on tgt and LIO.

**How it showed.** A revert succeeded, but each MiB that was all zeros in the snapshot kept what a guest had written since.

**Cause.** Thin LVM has no revert in Cinder, which then copies the snapshot over the volume with `dd conv=sparse`. A reimage from a snapshot takes the same path.

**Fix.** Once the temporary copy of the snapshot exists, the driver makes the logical volume anew. Turning `sparse_copy_volume` off would have allocated all of every reverted or migrated volume, which can fill a thin pool.

The other sparse copies all have new targets. But a reimage from an image kept old data past the image's end if the volume was not a disk just then, as after a backup. It now makes the volume anew too.

**Cost.** If `cinder-volume` dies between `lvremove` and `lvcreate`, the volume needs a reimage, or a new one must be made from the snapshot. Every reimage needs room for the raw image in `image_conversion_dir`.

**Tests.** `test_a_revert_keeps_no_write…` and `test_a_reimage_of_a_plain_volume…` in `integrations/openstack/tests/volume/test_lvm.py`, and the rig's step `revert_to_zeros`.
