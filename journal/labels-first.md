# A segment's label goes first

A segment's label and its first record were sent together. They are its two ends, and a power cut could destroy both. A start then saw what an erasure leaves,
and [refused the drive](bugs/power-cut-makes-hosts-disown-their-drives.md), or [doubted every disk](bugs/torn-write-says-lost.md).

| option | verdict |
| --- | --- |
| Let a start tolerate more segments without ends. | Any number can be torn, and each could be any disk's. |
| Write the label after the first record, and count the record at once. | If that record then became unreadable, a start would go on past it. 0.6.0 would also believe the last user's label. |
| Leave the first sector alone, and begin the records behind it. | 0.6.0 would take the old header there for the segment's. |
| Write the label, and then the record. | Sound, but one write in 900, and all behind it, would take two flash writes. |
| **The same, with the label written ahead of need.** | Chosen. |

Each member of an attached disk's write set labels a segment on each of its drives when the epoch opens, and another whenever it starts one. Having one on every drive
leaves the choice of a drive as it was. Such a segment lies in the cache like any other, so it never makes flash fuller, and it is reused when its turn comes.
A write that finds none waits for its label. Segments for repair and for fills always do, since no guest waits for them.

## Other ways in which a tear reached an idle disk

| what was torn | why that cast doubt | now |
| --- | --- | --- |
| A label or a summary | It lay within a record's length of the last record. | No record can lie where the summary needs room. |
| A fill, over an old open segment | The old label named an idle disk. | A mark replaces the label first. So it does before a segment's test. |
| A repair's records, on two members | Their label named the disk. | The label says that they lie below a commit point in the ledger. A takeover must reach that point anyway. |
| A first record, and at a later cut the label | The first end was never mended. | A start doubts such a segment, so it is tested before its next use. |

The rule `MarkReleased` has gone, since no record can now land under an old summary. Released segments are still marked, so that a start does not hold them again.

## Cost

- Each attached disk takes one more segment of cache on each drive of its members, and a start reads that segment through.
- Each segment of fills costs one more write of a sector.
- A write waits for one more flash write if it is the first on a member that was listed after the epoch opened, or that was still reading its flash then.
  So does one whose labelled segment has been reused, and a burst that fills a whole segment within one flash write's time.

In the simulator, with flash that takes 2 ms, none of 128 small writes across four segments took 3 ms. Latency on a real drive was not measured.

## Tests that passed by their seed

The labels shift the simulator's random draws, and four tests failed. None of the causes was in the holder.

| test | cause | change |
| --- | --- | --- |
| `so_does_one_that_was_waiting_for_destage…` | It raced with [an open bug](bugs/returning-mirror-waits-for-the-array.md), in 28 seeds of 40. | The owner is cut off from etcd too, so its mirror stays listed. All 40 seeds pass, and none does with the fix that it tests turned off. |
| `still_open_without_a_mirror_overwrites_wait…` | It looked at writes 301 to 360, and the journal fills between the 300th and the 400th. | It takes the slowest 30 of 450. In four seeds those took about 5 s, against under 1 s with room. |
| `cold_reads_do_not_go_one_at_a_time…` | Three trials in a row had a quick request, and each only nudged the baseline. | Two slow trials in a row now count as a rise. 5 seeds of 1,200 still take over 2 s. In two of the three that were traced, the baseline had fallen back too far. |
| `a_deep_queue_of_such_overwrites…` | Destage's trial queued behind the shard's own write-throughs, and its window took that for the array's baseline. | Such a trial cannot raise the baseline. 3 seeds of 24 exceeded the test's 3 s before, and 1 of 48 does now. |
