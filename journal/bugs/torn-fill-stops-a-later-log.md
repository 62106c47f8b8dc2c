# A torn fill made an idle disk say `lost` much later

## How it showed

A tester of flash cut the power while guests only read, so that sectors of the read cache became unreadable on two hosts. A disk's log later reused those segments, and ended just before such a sector on both. After a restart of both hosts the disk said `lost`, although it was idle and drained.

## Cause

A start did not read a segment of fills that had been left open, and called it empty. Nothing doubted it, so a log got it without a test. The next start could not tell the old bad sector from a last record.

## Fix

A start now reads such a segment through. A sector that cannot be read makes it doubted, as anywhere else, and its test mends it before its next use. The rule is `FindTornFills`. What a start makes of a bad sector after a log's last record has not changed.

The suggested remedy was to doubt each segment that has a fill at its head and no summary. That has two flaws:

- The cut can tear later fills while the first has yet to land. The head then has a mark or an old record, and the end had a mark, so nothing showed that the segment was in use. A segment of fills therefore gets a label that names disk 0 in place of that mark. So does a segment that is being tested.
- Every kill of a daemon would put two sound segments of each disk through a test, and keep them out of use meanwhile.

Disks' ids are random, so none is 0. Release 0.6.0 reads such a label as that of a disk with no records there.

## Cost

After a kill or a power cut, a start reads up to two more segments for each disk that had misses. A sector that 0.6.0 left torn is found only if its segment has a fill at its head.

## Test

`a_torn_fill_never_stops_a_later_log` in `lab/sim/tests/rules/torn_sectors.rs`.

The new reads shift the simulator's draws, and seed 368 then said that a host had released a record that only one other had. The checker was wrong, as another developer found at the same time. A second host had released that record earlier, labelled its segment ahead for the same disk, and restarted. It then held the intact record again, but the checker still took it for given up, because the segment's head had a mark. It now counts such a record under its own disk's label, and under no other.
