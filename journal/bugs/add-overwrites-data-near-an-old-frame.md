# `disk add` overlooked data near an old journal's frame

## How it showed

A tester who followed leads from the journal removed a disk, wrote data 128 KiB past its end, and added it again. The command succeeded without `--force`, and the new journal overwrote the data.

## Cause

A frame's header excused the 512 KiB after it, whatever the frame's length or contents.

## Fix

A frame excuses only its own bytes, and only if its checksums hold. A gap of under 512 KiB between two such frames is excused too: a later lap leaves the end of an older frame there.
With `--recover` or `--accept-loss` for a disk that was never given back, the old rule stays, since a crash can have torn its last frame.

Having `disk remove` zero the journal was rejected. It would not help LUNs that are already removed, and after a restore of etcd it could put 64 MiB of zeros into a grown disk.

## Test

`data_within_or_just_behind_a_frame_is_found_unless_its_disk_is_unfinished` in `crates/array/src/journal_area.rs`.

## Cost

A removed disk's journal needs `--force` if it has a torn frame, or ends inside the last frame of a still earlier disk.

## The gap, and a needless refusal

That fix left data that lay wholly in such a gap overlooked. A tester of the fixes also found its cost in plain use: after a LUN had been added and removed twice, the second journal's last frame ended inside one of the first's, and `disk add` refused.

Both have one cause. What a later frame leaves of an older one is guests' data with no header, and nothing can tell it from other data. Checking each whole record in the gap was considered. The piece before the first of them, up to 35 KiB, would still be a guess.

So `disk add` now excuses nothing but zeros and whole frames, and `disk remove` zeroes the pieces while the place is still Tandem's. It zeroes only sectors within reach of a frame's header that states its own place.
That answers the objection above: a grown disk has no such header there, since a resize zeroes the old journal.

Tests: `two_journals_over_one_another…` in `lab/e2e/tests/arrays/old_journals.rs`, on tgt and on the test array, and `data_in_the_gap_between_two_laps_is_found`.
The first version zeroed nothing on the test array, which binds a token to its connection.

The removal of a disk that has used its journal reads 64 MiB, and fences once more if it finds pieces. It goes on if they cannot be read or zeroed. An interrupted removal's zeros can be held up in the network, like its copy of the fence, and land later in the old journal's place.
A wrapped journal that an earlier release gave back now needs `--force`. One that was never given back, as after `--discard` or on a copy of a LUN, needs that or `--accept-loss`.

## A paused removal zeroed a later disk's data

A tester of that fix paused `disk remove` in its read of 64 MiB, and repeated it. The LUN became a larger disk, and was given back. The first command woke, zeroed 60 KiB of the data, wrote its copy of the fence there, and succeeded.
Nothing was checked between its swap in etcd and its writes.

Each time before it takes the reservation, a removal now reads the copy of the fence, and then checks that the entry is unchanged. Under the reservation it reads that copy again.
A repeat's copy fences it. If the copy has gone, it gives up its key and writes nothing. Each write also follows [a look at the reservation](swapped-lun-is-written.md).

The test is `a_removal_that_is_paused_before_or_after_it_asks_etcd…` in `crates/array/tests/iscsi_errors.rs`. The cost is one or two more reads of etcd.

Two cases are left, by reading. A command that is paused between a look and its write still sends that one write. And if the LUN had no copy of the fence to begin with,
a pause between etcd's answer and the reservation goes unnoticed once the repeat's copy has been overwritten.
