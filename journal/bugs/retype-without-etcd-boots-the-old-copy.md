# A retype without etcd booted the old copy

**Found by** a tester of OpenStack.

**How it showed.** etcd was away as QEMU switched to the new copy of a volume in use. Nova's swap failed, the guest went on, and its next hard reboot had the old copy: it had counted to 455, and found 26. A retype into Tandem stayed `retyping`, and the reboot dropped the volume.

**Cause.** Nova stores the new address last. Before that come two calls of Cinder's driver, which both asked Tandem: the old copy's `terminate_connection`, and `update_migrated_volume`.

**Fix.** Both now go by Cinder's records. The old copy's disk is not detached, since its deletion follows. Nova's driver also stores the new address before it asks Cinder for either (`compute/swaps.py`). That covers an administrator's swap of two volumes, whose detach still needs etcd, and a dead `cinder-volume`.

A migration of an idle volume had the same mistake. It asked Tandem once more after the old copy had been deleted, and a failure left Cinder naming that copy.

**What is left.** By Nova's code, with any driver, a `nova-compute` that dies during QEMU's switch, or before Cinder has answered its next call, keeps the old address. If a later step fails, the server keeps the new copy, but an administrator must mend Cinder's records before it moves.

**Tests.** The two `test_once_its_…` in `integrations/openstack/tests/volume/test_moves.py`, `tests/compute/test_swaps.py`, and the rig's step `retype_in_use_without_etcd`.
