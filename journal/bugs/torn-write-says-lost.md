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

A second reader, also a model, was asked whether this argument settles it: an acknowledged write was durable on every copy before the cut, and a cut tears only sectors that are being written, so an unreadable record was never acknowledged.
That holds if the cut is known to be the only fault, and a start cannot know that. These two histories leave the same bytes on every drive, in etcd and on the array:

1. The power fails while the write is in flight, and tears it on both hosts.
2. The write is acknowledged. The power fails before the next record or the note of an idle disk, and the write's sectors are unreadable on both hosts afterwards.

Any rule that opens the disk after the first drops an acknowledged write without a word after the second. Nor need the second be two independent faults. A drive without protection from power loss can damage the cells that it programmed last, and on both hosts those hold the same write.

| way to tell them apart | why not |
| --- | --- |
| The commit point in the next record, or the note of an idle disk | Both are used already. They come after the acknowledgement, so their absence proves nothing. |
| A copy that can be read, and lacks the record | That is used already. The disk then opens by itself. |
| A readable part of the record that has older data | It covers only some tears, and the record's header may be the part that cannot be read. |
| The guest's repeat of its unanswered write | The cut has ended the guest too. |
| A second durable write before each acknowledgement | It works, but every write would wait for flash twice, and that mark can be torn in its turn. |

So the row in `docs/promises.md` stays. The disk waits and loses nothing, and `--accept-loss` then opens it with every write that can be read.

The same tester showed that [a torn fill could stop a later log](torn-fill-stops-a-later-log.md), which is fixed.

## Test

`lab/sim/tests/rules/torn_sectors.rs`. What is left is `still_open_a_write_that_a_power_cut_leaves_unreadable…` in `lab/sim/tests/known_limits.rs`.
