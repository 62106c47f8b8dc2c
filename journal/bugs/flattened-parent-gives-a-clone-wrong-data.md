# A clone of a clone read zeros, or another volume's later writes

**Found by** a tester of OpenStack, in a random walk over the Cinder driver.

**How it showed.** `c` was a clone of `b`, and `b` of a snapshot of `a`. While `c` was attached, `b` was flattened and the snapshot deleted, as Cinder does by itself. Misses of `c` then gave zeros or `a`'s later data, and a write copied that into `c` for good.

**Cause.** librbd opens an image's parents once, and watches none. It kept `b`'s old link and object map, and read a snapshot that no longer existed. The end of a parent's `rbd migration` has the same effect.

**Fix.** Before a login opens a clone, it reads from the parents' headers each link, the state of any migration, and that each snapshot behind the first parent exists. It reads them again after each read of the image, before each write, and the links once a second. A change fails the request, and the host logs in again. `rbd/lineage.rs` has this.

| other remedy | why not |
| --- | --- |
| Refuse an image that has a grandparent. | Cinder makes such chains in ordinary use. |
| Watch the parents' headers. | A watch keeps a parent from being deleted, migrated or added as a disk. |
| Pin the snapshot with a hidden clone. | Its deletion would fail, and Tandem would need to write to its pool. |
| Copy objects up in Tandem. | Only librbd knows what its object maps and snapshots need. |

**Cost.** A login to a clone opens its parents once more. Any clone asks for its own link once a second, and up to 20 times while it is busy. Each miss and each write of a clone of a clone makes two more small reads for each further parent.

**What is left.** The look comes before a write, and librbd reads the parent a moment later. If one write stalls in between while both the flatten ends and the snapshot is deleted, it can still copy wrong data. So can an `rbd flatten` of the disk's own image that is under way just then, for up to a second. Neither has been shown.

**Tests.** The three `a_login_…` tests in `crates/array/tests/rbd_parents.rs`.
