# `disk add` missed a forgotten disk whose size was not round

## How it showed

etcd and every ledger had lost a disk of 16 MiB and one sector, the target had lost its reservation, and an acknowledged write was in the LUN's journal.
`disk add --size 100M` made a new disk, and its guest read old data.

Found by a tester of [the fix for `disk add --recover`](add-recover-recovers-nothing.md#attack).

## Cause

All that shows such a disk is the copy of its fence, at the end of its journal. That place followed from the size, so it could be any sector, and `disk add`
reads only the places of round sizes.

## Fix

No disk that is added puts that copy in a place that the search does not read. The search now also reads every multiple of 32 MiB, and a journal ends at the last such
place that it can reach, both in `disk add` and, [if it can](#attack), in `disk resize` (`place_mark` in `crates/array/src/iscsi/probe.rs`). A disk keeps its exact size, and needs no
more of its LUN than before. Disks of round sizes are laid out as they were.

Refusing sizes that are not round would have been simpler. But an image that is copied onto a LUN has the size that it has.

A disk that 0.2.0 laid out keeps its place, and `disk add` at its size looks there first. If that size is not round, only a read of the whole LUN could find it
at another size, until a resize has moved its journal. [promises.md](../../docs/promises.md) says so.

## Test

`a_forgotten_disk_of_an_odd_size_is_noticed_and_brought_back` and `a_disk_keeps_the_place_in_which_an_earlier_release_left_its_fence` in `lab/e2e/tests/san.rs`.

## Cost

The journal of a disk whose size is not round is up to 33 MiB shorter.
Adding a LUN of 300 GiB reads about 13,000 sectors, 64 at a time, where it read about 5,000.

## Attack

The first fix refused a resize that reached no searched place, which is most growth by less than 34 MiB. That broke the promise that a disk in use can grow: under load, both rounds of faults on a LUN
ended at a refused resize of 68 KiB. The refusal is gone, and `a_disk_grows_by_a_little_and_is_brought_back_at_that_size` in `lab/e2e/tests/san.rs` holds that.

That left the bug open for a disk whose last resize was of that kind, until [such a resize came to move only the journal's start](add-misses-journal-after-small-resize.md).

These held, on tgt: a journal of 32 MiB under writes without mirrors, one of them of 32 MiB, followed by a takeover; and a disk of an odd size that the earlier build had laid out, through six resizes, a removal and a new `disk add`.
