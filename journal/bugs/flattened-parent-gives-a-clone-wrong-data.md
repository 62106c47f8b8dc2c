# A clone of a clone read zeros, or another volume's later writes

**Found by** a tester of OpenStack, in a random walk over the Cinder driver.

**How it showed.** `c` was a clone of `b`, and `b` of a snapshot of `a`. While `c` was attached, `b` was flattened and the snapshot deleted, as Cinder does by itself. Misses of `c` then gave zeros or `a`'s later data, and a write copied that into `c` for good.

**Cause.** librbd opens an image's parents once, and watches none. It kept `b`'s old link and object map, and read a snapshot that no longer existed. The end of a parent's `rbd migration` has the same effect.

**Fix.** Before a login opens a clone, it reads from the parents' headers each link, the state of any migration, and that each snapshot behind the first parent exists. It reads them again after each read of the image, before each write, and the links once a second. A change fails the request, and the host logs in again. `rbd/lineage.rs` has this.

That alone leaves a write that stalls after the look, since librbd reads the parent only when the write gets its turn. So before a first write to a part of an object, such a login reads the object, looks again, and writes all of it back through librbd (`rbd/copies.rs`).

| other remedy | why not |
| --- | --- |
| Refuse an image that has a grandparent. | Cinder makes such chains in ordinary use. |
| Watch the parents' headers. | A watch keeps a parent from being deleted, migrated or added as a disk. |
| Pin the snapshot with a hidden clone. | Its deletion would fail, and Tandem would need to write to its pool. |

**Cost.** A login to a clone opens its parents once more. Any clone asks for its own link once a second, and up to 20 times while it is busy. Each miss and each write of a clone of a clone makes two more small reads for each further parent.

An object that such a clone copies is no longer sparse, unless it is all zeros.

**What is left.** librbd still reads the parents by itself for the clone's snapshots, and for an `rbd flatten` of the clone. If such a copy is under way across both the end of the parent's flatten and the snapshot's deletion, it can be wrong. Neither case has been shown.

**Tests.** The three `a_login_…` tests, `a_write_that_stalls_while_its_grandparent_goes…` and `first_writes_and_trims_of_a_clone_of_a_clone…`, in `crates/array/tests/rbd_parents.rs`.
