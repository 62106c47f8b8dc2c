# A backup of a clone stored zeros for its parent's data

**Found by** a tester of backups.

**How it showed.** Tandem's Ceph user lost the right to read a golden image's data pool. A backup of a clone then exited with 0, and had zeros for all that the clone inherits. Later incremental runs kept those zeros.

**Cause.** `rbd_diff_iterate2` with `include_parent` drops any error of the parent's listing, and reports no extents.

**Fix.** `Image::allocated`, in `rbd/parents.rs`, lists each image of the chain through a handle of its own, whose errors are reported. It lists the parent first, since a flatten moves data the other way. An image in `rbd migration` is never listed, and counts as data throughout.
Calling all of the overlap data would have been simpler, but a clone of a large sparse volume would then be read in full.

The rest of `crates/array/src/rbd` was read for errors that pass for absence. The listing of an object's attributes took an error for its end, and now fails. One case stays on purpose: a sample that gives `EIO` does not count as a roll-back, so that one damaged object does not close the disk. The stamp still shows a roll-back then.

**Cost.** Each question for a clone's holes opens its parents.

**Test.** `a_clone_has_holes_only_where_every_parent_is_seen_to_have_them`, in `crates/array/tests/rbd_parents.rs`.
