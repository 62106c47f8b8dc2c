# A recovery looked for a grown RBD disk's journal in the wrong place

## How it showed

An RBD disk grew, and etcd was then lost with every ledger that knew of that. `tandem recover` said that the journal could not be found, although an image's journal never moves.
Run again with `--accept-loss`, it exited 0, and left a disk that no command could open or remove.

Found by the review of eb67427.

## Cause

The disk's size was stored twice: in its entry, and as `journal=` in its URI, where it told the back end which offsets are the journal's. The superblock holds no URI,
since that may have a password. So the recovery joined the superblock's size to an older entry's URI. It also doubted any superblock that had a larger size than it expected.

## Fix

The URI no longer has the size. Each request to the array carries it (`Action::Array`), so there is nothing that could disagree. A recovery never suspects that a journal which is
kept apart has moved.

## Test

`a_recovery_finds_the_size_of_a_disk_on_ceph_that_no_ledger_knows_to_have_grown` in `lab/e2e/tests/resize.rs`.

## Cost

A URI with `journal=` was refused at first, although eb67427 had stored one for every RBD disk. That was [a bug of its own](upgrade-strands-rbd-disks.md).

## Attack

The test was run to its end on the unfixed program. It fails after five minutes, when `disk attach` gives up with "go past the end of the volume".
