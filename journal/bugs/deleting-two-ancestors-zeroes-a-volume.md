# Deleting two ancestors at once zeroed parts of a volume

**Found by** a tester of OpenStack.

**How it showed.** `c` was made from a snapshot of `b`, and `b` from one of `a`. A tenant deleted `a` and `b` together, and `c` had zeros for good in 12 to 23 of 64 places.

**Cause.** Cinder flattens a deleted volume's clones. librbd flattened `c` with the view of `b` that it had at the start, while the end of `b`'s flatten deleted the snapshot behind it. This is what [an earlier fix](flattened-parent-gives-a-clone-wrong-data.md) had left. By the code, an upload, a backup or a plain guest of `c` had the same stale view.

**Fix.** The RBD driver flattens an image's clones before the image, so nobody ever reads through a parent that changes. One lock for each image keeps new clones, a resize and the deletion away meanwhile (`volume/clones.py`).

| other remedy | why not |
| --- | --- |
| One lock for each pool. | `c`'s flatten could begin before its host had noticed `b`'s, and it leaves uploads and backups exposed. Every tenant would also wait for one flatten. |
| Flatten every new volume. | It ends cheap clones, and misses the chains that exist. |

**Cost.** A deletion flattens all descendants, and not only the children, so it takes longer and uses more space. A clone, an extend or a deletion of a volume waits for that volume's flatten.

**What is left.** A flatten by hand, or by a back end with Cinder's own driver, does not keep this order.

**Tests.** `integrations/openstack/tests/volume/test_clones.py`, and the rig's step `delete_two_ancestors`.
