# Flash from before the guards loses its id with one superblock

## How it showed

By reading, and then in a test. Flash that was last opened by a build of 0.3 without [guards](erasure-cut-short-passes-for-intact.md), and that has one damaged superblock, joins as new flash at its first start.

Who found it was not recorded.

## Cause

One end has neither a superblock nor a guard, which is the sign of an erasure from that end.

## Fix

None is possible without bringing back old data. Take such flash whose first segment holds the last write, and zero it from its start to the end of that segment. It is now byte for byte the flash that never had the write,
and whose first superblock alone was zeroed. If it kept its id, a takeover beside a lost copy would serve the data from before that write. So the new id is the right answer.

No release can have written such flash: 0.2 has another format, which is refused, and 0.3 writes the guards when it formats, and at every start that finds them missing.

## Test

`flash_from_before_the_marks_and_the_guards_keeps_its_id_unless_it_looks_erased_from_one_end` in `crates/runtime/src/flash/tests.rs`.

## Cost

The records stay. The flash does not count for takeovers of the epochs before that start, so beside a lost copy a disk needs `--accept-loss`, which finds them all.

## Attack

Flash of such a build, with dirty data, was started under this one after a kill of all hosts and in a rolling upgrade. Its disk opened without `--accept-loss`, with every block. Going back to that build [gave wrong data](earlier-build-misreads-escaped-records.md).
