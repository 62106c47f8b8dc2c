# A log with a million hedges

## The problem

A hedge sends a late record to the standby, and whoever answers first is the mirror from then on. So each hedge ends a run at both. The owner kept a set of runs for each
holder, and intersected those sets at every heartbeat, report and step of repair. [The bug](bugs/hedges-cost-work-until-destaged.md) has how that showed.
The goal: with a million hedges on a host, an idle data thread, a write, `status` and repair each cost at most twice what they do with none.

## Must a hedge leave a run?

Yes, unless writes pay for it. The hedged record itself ends up at both hosts, and could be forgotten at one. But the records after it go only to the new mirror, so the old
one has a real gap. To have none, a disk would have to go on sending every record to the late mirror, and then return to it. That doubles the traffic just when a link is
slow, and gives up the way round a slow host. Logs that 0.6.0 wrote would keep their runs anyway. This was reasoned, and not built.

## The map

| option | outcome |
| --- | --- |
| Remember the position up to which the log has its copies | Not built. It must go back at every evacuation, restart and change of fault domain, and a missed case loses data. Each time, a million runs must be walked again, while `status` needs its answer. |
| A set of ranges for each set of holders | Not built. One page of the owner's own inventory would move 100,000 runs from set to set in one step. |
| **One partition of the log, in blocks that count their sectors for each set of holders** | Chosen. A disk has few sets of holders, and a question is put to each of them once. Nothing is remembered, so nothing can be out of date. |

A block has at most 2,048 runs. With a million hedges in one log, no question, page of an inventory, restart of a holder or rise of the watermark looks at 20,000 runs and blocks.
A unit test counts that. An acknowledgement only moves the end of a range that lies outside the blocks.

Three other costs grew with a log's age, and were found by reading:

- Each frame of the array journal was subtracted from the log at every heartbeat. A disk whose mirrors lag has thousands. They are now looked at only where copies are short.
- The search for spare copies built sets of all runs each second. It now goes in pages of 512 ranges, and repeats one only if the spare bytes have changed.
- A complete inventory was taken in twice, the second time in one step.

## Repair

A `Copy` of many ranges would need a new wire version, which is used only once an upgrade is committed. The old message does nearly as well:

1. A target is asked for up to 64 stretches, or 1 MiB, at once. Each has its own exact answer, so no gap can count as a copy.
2. A stretch goes on across runs of up to 32 KiB that the target has already. The target stores only what it lacks. The surviving mirror so fills its gaps at the price of sending them.
3. A lender puts up to 32 short runs in one chunk, because a mirror that has filled its gaps has as many runs on its flash as there were hedges.

A stretch never crosses a run that the target lacks and does not need. That would be quick, but would take up to twice the flash when flash is short.

Two wrong guesses:

- Step 1 was expected to be enough. But a request costs about 30 µs on each of four threads, which is far more than 5 KiB do. Round trips were only a small part.
- Step 3 first joined runs of any length. The simulator's segments are small, so its chunks doubled, and repair on a very slow link no longer ended in time. Only runs of up to 32 KiB are joined.

## Figures

These are of release builds, with all hosts on three cores of a busy virtual machine. Each is one run, and the runs were not made in turn.
The logs have 60,000 to 65,000 hedges in 245 MiB. That is one in 4 KiB, where a real peak has one in about 400 KiB. No run on real processes had a million.

| | before | the map, and step 1 | with step 2 | without hedges |
| --- | --- | --- | --- | --- |
| an idle data thread is busy | 13.4% | 3.7% | | 2.9%, 2.9% |
| a write under a checkpoint, at 58% full, after 3,000 hedges | 576 µs | 139 µs | | at 20% full: 162 µs before, 133 µs after |
| repair after a mirror's death | 29 MiB/s | 45 MiB/s | 91 MiB in 0.8 s, and in 0.5 s | 134 to 147 MiB in 0.4 to 0.5 s |
| repair after the owner's death | not measured | | 171 MiB in 2.0 s, 179 MiB in 2.6 s | 220 MiB in 1.2 s, and in 0.9 s |

The times of repair include a poll of `status`, which takes 0.1 to 0.4 s here. `status` was not timed by itself.

## What is left

- After the owner's death, no lender has the whole log, so each run takes its own request. With runs of a few KiB, repair is two to four times slower than without hedges.
  The same goes for a mirror's death if the other mirror is too full to take copies. By the costs above, runs of 400 KiB would lose about a tenth. The remedy is a `Copy` of many ranges.
- Each release of spare copies is followed by a whole inventory of that holder, in pages.
- The forecast in a report does not depend on a log's age, and runs off the data thread. It still took about 150 ms of a core for each report in these runs.
