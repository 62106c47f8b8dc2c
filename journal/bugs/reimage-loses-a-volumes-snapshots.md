# A reimage on Ceph lost the volume's snapshots

**Found by** a developer, on the rig, while testing a rebuild beside a snapshot.

**How it showed.** After a rebuild, the root volume's snapshot was still `available`, but a volume from it failed with "RBD image not found".

**Cause.** Cinder's RBD driver deletes the image and imports another. An image that has snapshots goes to the trash with them.

**Fix.** If Cinder lists a snapshot of the volume, the driver removes the disk, empties the image and writes into it. It drains first, because a discard goes on even if its fence gets no answer, and the old owner could then write to the same image.

**Cost.** Such a reimage waits for a drain. Snapshots that were lost earlier are still in Ceph's trash, unless that has been purged.

**Tests.** `test_a_reimage_keeps_an_image_that_has_snapshots` in `integrations/openstack/tests/volume/test_rbd.py`, and the rig's step `reimage_a_clone_that_has_a_snapshot`.
