# A clone of a clone read zeros, or another volume's later writes

**Found by** a tester of OpenStack, in a random walk over the Cinder driver.

**How it showed.** `c` was a clone of `b`, and `b` of a snapshot of `a`. While `c` was attached, `b` was flattened and the snapshot deleted, as Cinder does by itself. Misses of `c` then gave zeros or `a`'s later data, and a write copied that into `c` for good.

**Cause.** librbd opens an image's parents once, and watches none. It kept `b`'s old link and object map, and read a snapshot that no longer existed. The end of a parent's `rbd migration` has the same effect.

**Fix.** Before a login opens a clone, it reads from the parents' headers each link, the state of any migration, and that each snapshot behind the first parent is kept. It reads them again after each read of the image, before each write, and once a second. A change fails the request, and the host logs in again. `rbd/lineage.rs` has this.

That alone leaves a write that stalls after the look, since librbd reads the parent only when the write gets its turn. So before a first write to a part of an object, such a login reads the object, looks again, and writes all of it back through librbd (`rbd/copies.rs`).

A tester of arrays then paused and killed the flatten while it deleted a snapshot from the trash, and the clone again read zeros and kept them. The login had asked only whether the snapshot's record existed, but librbd drops the data first, then the record, and the link last. It does so only for a snapshot that is in the trash and has no clone left, with either format of clone. So that state now counts as a change.

If that snapshot has a parent itself, a new login would be wrong too: a flatten copies no zeros, and librbd then reads that parent's data in their place. Even `rbd export` did so after a killed flatten. Such a login is refused until the flatten has finished. By Ceph's code, a second flatten keeps that wrong data in the parent, which Tandem cannot prevent.

| other remedy | why not |
| --- | --- |
| Refuse an image that has a grandparent. | Cinder makes such chains in ordinary use. |
| Watch the parents' headers. | A watch keeps a parent from being deleted, migrated or added as a disk. |
| Look for the parent in the snapshot's list of clones. | A golden image's list has thousands of names, and each miss would fetch it. |
| Pin the snapshot with a hidden clone. | Its deletion would fail, and Tandem would need to write to its pool. |

**Cost.** A login to a clone opens its parents once more. Any clone asks for its own link once a second, and up to 20 times while it is busy. Each miss and each write of a clone of a clone makes two more small reads for each further parent, and so does each second.

An object that such a clone copies is no longer sparse, unless it is all zeros.

**The clone's snapshots.** librbd still read the parents by itself, to copy an object for the clone's snapshots before a write. Three tries to show that left the snapshot right. They were wrong tries: a deleted snapshot reads as zeros, and librbd copies no zeros into a snapshot. Once the old grandparent was also overwritten, a write that had stalled put 1 MiB of that later data into the snapshot.

Ceph's `copyup` does nothing to an object that exists. So a login to a clone of a clone that has snapshots now sends that call itself, with data that it has checked, before it writes through librbd. It does so even for an object that the write or the trim covers. With wrong bytes put into that call on purpose, the snapshots of a plain and of a striped clone had those bytes, so it is this copy that counts. It costs such an image one or two more writes of each object that it copies, which was not timed. By the code, a snapshot that is the image's first can still come between the look for snapshots and a write that then stalls.

**That copy made snapshots' object maps wrong.** A tester of that change found it with `rbd object-map check`, in 3 of 6 random cases, and in none before it. No data was wrong. Where the clone read zeros, the login made an empty object that its snapshots had too. librbd enters an object in the snapshots' maps only if its own copy is not all zeros, so they said that it did not exist.

By the code, making no such object would let librbd's late copy in again, with later data in place of the zeros. So the login now makes it as librbd does, as a write that comes after the snapshots. They go on reading the parent there, and the late copy still finds an object. It also makes no object of a striped set that lies wholly past what the clone shares with its parent, since librbd skips a trim of that, and would not enter it in the clone's own map.

A test of that stall with a parent of zeros passed with the simpler remedy too, and was dropped. The pool probably stalls the login's first look, so it never gets as far as the write.

With the fix, no snapshot's map was wrong in 20 of the tester's cases, which include those six. In two, the clone's own map marked an unchanged object as changed. Both did the same before the login made any such copy, and that can only make `rbd diff` list too much.

By the code, a map can still lack an object in three cases, none of which has been shown. A snapshot can come between the look for snapshots and an empty copy, where both answers read as zeros. The host can die between its copy and its write, until the next write or a flatten. Or librbd's late copy can read zeros from a deleted snapshot where the login had read data: the snapshot then reads its parent, and so would have zeros there after a deep flatten, as it would without the login's copy.

**What is left.** An `rbd flatten` of the clone goes wrong if its parent's flatten ends meanwhile, and the snapshot behind that is deleted. A snapshot in the trash is deleted by that flatten itself. With objects of 4 KiB, 16.46 of the clone's 16.78 MB were wrong. With no host logged in, and so no part of Tandem's running, 16.54 MB were. The bug is librbd's. Cinder's driver [keeps clear of it](deleting-two-ancestors-zeroes-a-volume.md).

| tried or weighed | why it does not close this |
| --- | --- |
| End the login as soon as the parents change. | That is what the first of those runs did. By Ceph's code, `rbd flatten` then goes on by itself, with parents that it opened before the change too. |
| Refuse or delay the flatten. | librbd gives a lock's holder no call for that, and Cinder flattens such chains in ordinary use. |
| Make each object first, as for snapshots. | The login does not hear of a flatten before it begins, so it would have to fill every clone of a clone. |

**Tests.** The four `a_login_…` tests, `no_login_reads_through…`, the two `a_write_that_stalls_while_its_grandparent_goes…`, `the_snapshot_of_a_clone_of_a_clone…`, `copies_of_zeros_leave_the_object_maps…`, `still_open_a_clone_that_is_flattened…` and `first_writes_and_trims_of_a_clone_of_a_clone…`, in `crates/array/tests/rbd_parents.rs`.
