# Loading a tiny index took memory in proportion to the log

## How it showed

A guest trimmed single sectors of one MiB two million times, while a backlog kept its log long. Its index was tiny, so nothing slowed it. The host that took the disk over needed about 90 bytes for each record,
which no budget counted. For a log of 400 GB that would have been 35 to 70 GB.

Found by the review of eb67427.

## Cause

A replay sorts whole blocks by themselves. Every other record (zeros, invalidations, parts of blocks) waited in a list until the whole log had been read.

## Fix

Those records go into a range map as they come, so that a newer one replaces an older. A whole block also takes its place out of the map. So whatever is in the map is newer than any block in the same place,
and is simply laid over the blocks. No sequence numbers are compared any more.

The map alone, with sequence numbers, was the first idea. It is not enough: a guest that trims each sector of a block and then writes the block leaves one word in its index, and would leave eight entries in the map.

## Test

`sectors_that_are_trimmed_or_written_again_and_again_take_memory_once` and `sectors_that_a_whole_block_has_replaced_take_no_memory` in `crates/log/src/index/replay.rs`.
`a_replay_of_a_long_log_agrees_with_a_table_of_every_sector` in `crates/log/src/index/tests.rs` checks random logs against a plain table.

## Cost

In a part of the disk that has zeros or partial blocks in its log, each whole block costs a search of the map while the summaries are read.

A load still takes 9 bytes for each whole block in the log, even one that was written again, which `docs/sizing.md` now says. Invalidations stay in the map, although the index has no entry for them.

## Attack

A guest made 274,000 writes, trims and zeroings of all sizes and alignments, around the boundaries between regions, and its reads were compared with a table of every sector. Its disk went through 114 kills and fail-overs, 59 migrations
and 41 clean restarts. The load of the index was slowed, and the guest went on during it. A checkpoint was compared after 86 of the moves. No read was wrong.
