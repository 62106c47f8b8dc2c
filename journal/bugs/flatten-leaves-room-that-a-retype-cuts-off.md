# A flatten left room in an image, which a retype cut off

**Found by** a tester of OpenStack.

**How it showed.** A volume was backed up while Cinder flattened it. Its guests then got 1 MiB more than Cinder listed, with the stamp in it, and a retype by a copy dropped what they had written there.

**Cause.** `disk remove` cannot shrink an image whose lock another program has, but still called it plain. The next disk had the whole image, and the driver rounded its size down.

**Fix.** The driver waits for a flatten before it removes a disk, and cuts off any room that is left. It rounds an unencrypted volume's size up, so no copy cuts off a room that guests have already had. `disk remove` says that the room is left, and how to cut it off. It does not wait for the lock, which a guest may keep for ever.

**Cost.** A volume that has such a room must be extended before it can be copied in any way.

Encrypted volumes [had the same loss](encrypted-volume-loses-its-end.md) with no flatten.

**Tests.** The two `test_a_removal_…` and `test_no_copy_cuts_off_a_room…` in `integrations/openstack/tests/volume/test_rbd.py`, `a_removal_during_a_flatten…` in `lab/e2e/tests/arrays/ceph.rs`, and the rig's step `back_up_during_a_flatten`.
