# The upgrade from eb67427 stranded every RBD disk

## How it showed

Every daemon of eb67427 was stopped, and 0.3 was started, as [the guide](../../docs/upgrades.md) says. Each disk on Ceph then stayed `recovering`, with "the volume's URI has
an unknown option". Its guest hung, its dirty data was out of reach, and the old build refused the flash. Only `disk remove --discard` worked.

Found by a tester of the operator's tools.

## Cause

eb67427 stored the disk's size in its URI, as `journal=`. [An earlier fix](recover-wedges-grown-rbd-disk.md) removed that option, and with it the ability to read those entries.
The frozen entries are all on the test array, so no test noticed.

## Fix

The option is read and ignored. The journal's objects are named after the image's id and counted from the journal's start, so they are where they were. The entry keeps the text that it has.

## Test

`every_kind_of_uri_that_an_earlier_build_stored_is_read` in `crates/array/src/rbd/uri.rs`.

The upgrade was also run on real processes, from eb67427's own program. It had RBD disks (grown, in a namespace, with three copies, with limits, and never attached), LUNs (grown, with a second portal, with CHAP and
`unmap=no`) and a write-through disk. Every write was read back after the upgrade, again after a resize and `tandem recover`, and from the volumes after a detach. In another run the old build
lost its mirror and then overwrote dirty blocks of a grown RBD disk. The owner's flash was erased for the upgrade, so only the journal showed that the mirror's copies were stale. Every block read as last written.

## Cost

None.

## Attack

A tester upgraded from eb67427 three times under load, with two RBD clones each: in mid-resize, with a disk removed, and with etcd emptied. Random procedures followed. Every read, and every image after a detach, was right.
