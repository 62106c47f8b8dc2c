# A power cut that tore a write made disks say `lost`

## How it showed

Found by a tester of flash. On drives whose torn sectors read as zeros or as errors, every open disk of the hosts said `lost` after one power cut, even one that was idle and drained.

## Cause

A segment that had lost both ends could have been any disk's. A torn label, summary, fill or repair could also pass for an idle disk's last record.

## Fix

[A segment's label goes first](../labels-first.md), so a torn record lies in a segment that names its disk.

A tester of this fix tore both ends of a segment of fills with one cut, since the last fill shared a physical sector with the segment's mark. Fills now leave that sector alone (`FillsSpareTheEnd`).

## What is left

A disk that was being written still says `lost` if its last record is unreadable on as many hosts as it has copies. Flash looks just the same if that write was acknowledged, the power failed a moment later,
and both sectors then went bad. Going on because every member has restarted would drop such a write without a word. Only a second durable write before each acknowledgement could tell the two apart.
The developer who reviewed the fix, a model that had not written it, agrees.

The same tester showed that a torn fill's sector can stay unreadable until a log ends just before it, which then says `lost` at a restart of both hosts. Testing every segment of fills that was left open should mend that, and has not been tried.

## Test

`lab/sim/tests/rules/torn_sectors.rs`. What is left is `still_open_a_write_that_a_power_cut_leaves_unreadable…` in `lab/sim/tests/known_limits.rs`.
