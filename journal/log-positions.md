# Number records by their position in the log, and never reuse a position

## The problem

Our first sketch numbered records 1, 2, 3 and voided a closed epoch's late records by comparing (epoch, number) with a
list of ends. Writing down what the index would hold showed the cost. It has 12 bytes a block, and must say where a
block's data is. After a takeover that is on other hosts, after repair somewhere else again, and during a migration the
destination needs an index that is not about its own flash at all.

## Options

| the index maps a block to | repair | migration | a holder keeps in RAM |
| --- | --- | --- | --- |
| (host, flash offset) | rewrites an entry for each block copied | translates every entry | runs |
| a counted record number | nothing | copies it | an offset for each record, or a summary read for each lookup |
| **a position in the log** | nothing | copies it | runs: offset = origin + position |

These were reasoned, not built: the first makes every background copy race with guests' writes, and the second breaks
"nothing in RAM per block".

With positions, an epoch in the key was the last thing left. An owner never numbers further than 2 MiB past its commit
point, and its commit point is never past the end that a takeover adopts. So a new epoch that starts 4 MiB past that end
cannot collide with anything the old owner wrote or will write. The entry's `ends` became `voids`, and "is this record
void?" became "is it in a gap?".

## What followed

- A record that verifies is the true record for its number, wherever it is found. Recovery can accept leftovers from a
  segment's previous use, duplicates are harmless, and a cached record cannot be stale, only unreferenced.
- Holders need no notion of void. The watermark jumps over a gap, and that frees whatever was in it.
- Accepting a loss is adding the holes to `voids`.
- Fills take positions from 2^47 up, so one index and one store serve dirty and clean data alike.

## What it costs

- Every host must pad records alike, so the flash sector size is one setting for the cluster.
- 47 bits of sectors is 72 PB of writes in a disk's life.
- After an accepted loss, the old owner's commit point is unknown, so the gap is 32 TiB. That can happen 2,047 times.
- A watermark must fall on a record's start. A short sweep asks a holder's summary for one.
