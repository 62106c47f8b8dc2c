# The forecasts of time to drain and time to full were far off

## How it showed

Two disks took random 4 KiB writes, at 6,000 and 1,000 a second. `seconds_to_drain` was 11 to 100 times too long. Under steady load `seconds_to_full` read 19, 61, 13 and null, with about 50 s left.

On 0.3.0, with fio on a local cluster (1 GiB of flash, an array of 1,000 operations a second, 3,000 and 1,000 writes a second), it read 79 s to drain with 16 s left, and time to full swung between 28 s, 498 s and null.

## Cause

**Time to drain** was dirty bytes over the bytes that recent sweeps had cleaned each second. Once flash is half full, sweeps are short: each takes only the oldest records, which are scattered, so a
write cleans one or two blocks. A drain walks the disk once, and merges everything in 64 KiB. The rate also took no account of a neighbour that finishes first.

**Time to full** was the growth of the held flash, averaged over 5 s. Space comes back when a sweep ends, and a sweep took 10 to 40 s in those runs. So the average saw either pure intake or a cliff.

## Options

| for | option | verdict |
| --- | --- | --- |
| drain | Count the dirty 64 KiB windows exactly, in the index. | Rejected unbuilt: it adds work to every small write. |
| drain | Sample a few addresses when asked. | Rejected unbuilt: a dense 1% of a large disk is missed, or taken for all of it. |
| drain | Walk the index in the background, one stripe of 1 MiB in every *n*, with *n* chosen so that the sample has 32 MiB of dirty data. | Chosen. Every dirty byte has the same chance, and the work is bounded. |
| full | Average for longer. | A fixed span is too short for large flash or too long for small, and idle time thins it out. |
| full | Follow dirty bytes, and not held ones. | Blind to a log of overwrites, which grows while dirty data does not. |
| full | Count what sweeps have written as freed, and look back for as long as it took to gain half of the remaining room. | Chosen. |

## Fix

`destage/census.rs` estimates the writes of a drain, and `destage/drain_rate.rs` the writes a second. The daemon then lets each disk speed up as the others of its host finish. `destage/fill_rate.rs` has time to full.

On real processes, with a debug build on a busy machine, one run each:

| load | forecast over truth |
| --- | --- |
| to full: 6,000 and 1,000 a second on one host, array 1,875, flash 2 GiB, 110 s | 0.60 to 1.4; below 0.67 from the 14th to the 33rd second |
| to full: 2,500 a second, array 1,000, flash 512 MiB, 78 s | 0.53 to 1.5; below 0.67 for about a third of the readings |
| to drain: two disks on one host, drained after 70 s | 11 s for 13 and 5 s for 5 |
| to drain: two disks on two hosts | 28 s for 21 as the writes stopped, and 19 s for 9 just before the other host finished |

## What that left

Time to full errs on the short side, because destage merges more as dirty data grows, and a trend cannot know that. One load that the array caught up with at 75% full was forecast to fill in 7 s for as long as 20 s.
A host does not know when other hosts will finish their drains.

## Attack

These runs used fio on real processes with 512 MiB of flash, once each, after the watermark had begun to wait for stamps. The last few seconds of each are left out.

Uneven writes made time to full too short. Each byte that a sweep cleaned counted as 9/8 of a byte of log, but the sweep also frees every record that was overwritten. A cleaned byte now earns its share of all the log that is still owed.

| writes a second, and their spread | array | to full, before | to full, after | to drain |
| --- | --- | --- | --- | --- |
| 2,500, Zipf 0.95 | 200 | 0.53 to 1.08 | 0.74 to 1.46 | |
| 2,500, Zipf 0.8 | 300 | 0.42 to 0.90, and 0.59 to 0.86 | 0.53 to 1.10 | 0.85 to 0.99 |
| 1,500 and 300, even | 600 | 0.64 to 1.27 | 0.59 to 1.38 | 0.82 to 1.44, and 1.64 as the smaller disk finished |

So time to full still misses a factor of 1.5 on the short side, before the flash is half full. It is far off if the array nearly keeps up. Two such loads levelled off at 69% and 76%, and were forecast to fill
in 17 s and in about a minute. Nine loads in the simulator showed the same: the one nearest to balance read 0.13 to 0.62 for most of its 110 s. A trend cannot know how much more destage will merge later, and how
many of the oldest records will be dead by then. Counting the log that waits for a stamp as freed was tried too, and changed no reading by more than 0.02.

## A model in place of the trend

No trend can know how much more destage will merge later, so the host now runs a scale model (`destage/model.rs`). It has 12,000 records when full, and follows the real
rules: whole sweeps below 55%, short ones above, `hold`, and stamps. Each owner measures its load (`destage/load.rs`). The model runs from empty until it is as dirty as the host,
and then onwards (`destage/outlook.rs`). The trend remains as the test of whether flash is filling at all, and for a host that is mostly a mirror. `tandem status` raises a mirror's figure to that
of the first disk that it holds.

Forecast over truth, in the simulator with 128 MiB of flash and uniform 4 KiB writes. About 25 readings of each run were looked at, and the last ten seconds are left out.

| disk, MiB | writes a second | array | trend | model |
| --- | --- | --- | --- | --- |
| 512 | 600, 100 | 200 | 0.68 to 1.12 | 0.88 to 1.09 |
| 256 | 600, 100 | 150 | 0.81 to 1.66 | 1.01 to 1.32 |
| 96 | 600, 100 | 100 | 0.62 to 1.95 | 0.94 to 1.08 |
| 256 | five disks, 660 in all | 200 | 0.75 to 1.17 | 0.84 to 1.02 |
| 256 | 600 | 100 | 0.21 to 1.54 | 0.95 to 1.13 |
| 8,192 | 600 | 380 | 0.08 to 1.11 | 0.81 to 1.06 |
| 64 | 600 | 30 | 0.69 to 0.92 | 0.53 to 1.39 |
| 1,024 | 600 | 250 | 0.36 to 1.85 | 0.93 to 1.68 |
| 256 | 600 | 120 | 0.44 to 1.24 | 1.11 to 1.88 |
| 512 | 600, 100 | 300 | levels off at 76%; 23 of 23 readings said that it would fill | 2 of 23 did |

The last four rows level off within a few percent of 80%, on flash where one stamp frees up to a fifth. A load of 128 KiB writes that filled it in 19 s, just before its second stamp, read 1.5 to 3.

What failed on the way:

- The first model stamped every 10 s. Real sweeps are stamped after 64 writes once space is short, so it read 0.02 to 0.5 late in each run.
- The array's rate was first averaged over all time. But near 55% full, destage idles for up to half of the time: a short sweep takes the flash just below 55%, and the next then waits for `hold`.
  The rate now leaves out time in which no disk was sweeping, and the model has the pause. `ArrayShare::is_busy` was tried for that first, but stays true through a pause.

On real processes, with 512 MiB of flash and one run each, before the last two changes to the rate: 2,500 writes a second against 1,000 read 0.82 to 1.04 over 81 s, where the trend gave 0.53 to 1.5. Two disks with 3,500
against 500 read 0.90 to 1.00. A load of 3,000 against 1,000 levelled off at half full. Eight of its eleven readings said so, and three said about 15 minutes.

A forecast replays at most 200,000 writes, off the data path, and only while flash is filling.

Logging data again later flattened the way to full, and the forecast became the median of three runs of the model. On flash of a few hundred MiB, a log that is about half live
is compacted now and then by chance. The forecast for such a load read 0.3 to 2.0 in one run, and 2 to 6 in another.

## A range in place of one figure

Near balance no single figure can be right. One load stood at 78.5%, fell back to 64%, and filled the flash 93 s later. So the model now runs twice with bad luck and twice with good (`destage/luck.rs`).
`seconds_to_full` is the earliest result. `FULL IN` shows the geometric mean if the latest is within a factor of 2.75, and otherwise both ends.

The margins were fitted to about 75 recorded runs of the simulator. Eight were the tests' old loads. The others were drawn at random: one to four disks, writes of 4 or 8 KiB, even or skewed, and an array that took 5 to 67% of them.
A reading is *late* if flash filled before the earliest time, and *early* if it filled after the latest. The set grew as more runs ended.

| step | readings | late | early |
| --- | --- | --- | --- |
| the array and the spread within 10%, and the limit within 2% | 249 | 24 | 3 |
| the model's two errors mended (below), and a margin of up to 4% of the flash that grows with what has been freed | 290 | 21 | 4 |
| with bad luck, disks get equal turns; margins of 5% and 8% | 454 | 1 | 5 |
| turns that depend on the array's rate; margins of 6% and 11% | 537 | 0 | 2 |
| the same, on 26 loads that had not been looked at | 309 | 5 | 8 |

The model had two errors. It counted more runs than were written, because it took the disk to have been as dirty in the past as it is now. And it reckoned a log's live part in whole runs, where an owner
reckons in blocks, so it began to compact too soon.

The misses of the last row came almost all from two skewed loads. In one, the model compacted and the host did not. In the other, destage suddenly went from 1.4 writes an operation to 2.2, most likely because lone blocks began to be logged again.
So the margins now grow with the part of the log that is soon overwritten, and good luck starts logging again sooner. Where the runs disagree, the latest time is doubled. Both loads then held.

The test's 16 drawn loads were not among those that were recorded. One had failed once before the last widening, and all hold now. But a load that levels off at 66% once read `23s-6m47s`.
So there is now no latest time if a lucky run frees nine tenths of what is logged.

The factor of 2.75 is measured. Of 373 readings whose ends were within a factor of 3, the mean was 0.71 to 1.44 times the truth. Between 3 and 3.5 it fell to 0.55.

What did not help:

- Taking the trend as one more run removed 2 of 24 late readings.
- A fifth run, with only the early start of logging again, left the second skewed load at 0.47.

The cost is precision. Three loads of the tests used to get one figure that was within 1.5, and now get a range for half to three quarters of the way. A load that levels off at 66% now reads `>100s` or so, where it mostly read `-`.

`tandem sizing` gives the run with bad luck. [aim-and-relog.md](../aim-and-relog.md#the-sizing-model) compares it with the storms.

## Test

`lab/sim/tests/credit/forecasts.rs`, and the tests in `destage/fill_rate.rs`.

## Cost

A census takes steps of a few microseconds, between guests' requests, and rests a millisecond for each step and each of the host's disks.

## The ranges on real processes

Five loads of uniform 4 KiB writes from fio ran once each at fcf7da4b, on a busy machine with 512 MiB or 1 GiB of flash.

| writes a second | array | what happened | what was shown |
| --- | --- | --- | --- |
| 2,000 | 300 | slowed after 55 s | All 23 ranges held the truth. |
| 3,000 and 1,000 | 500 | slowed after 62 s | All 22 did. |
| 2,500 | 1,000 | levelled off | No time, in the 11 readings that were looked at. |
| 3,000 | 800 | levelled off | Two of 11 readings gave a lower bound of about eight minutes. |
| 2,000, and 500 on another host | 400 | slowed after 113 s | Only lower bounds, and **two of 22 were late**: over 51 s with 22 left, and over 27 s with 17 left. |

In the last run the flash rose and fell by an eighth every half minute, and the late readings came in a trough.

So the unlucky run now counts nothing as freed until it has made up the dip since the last minute's highest level. Starting it at that level was not tried, since it would say "now" after every wave that had touched the limit.
The same load then ran again, with the same waves, and the busy disk's 22 ranges all held the truth. So did the 23 of a new load: 2,100 and 400 writes a second on an array of 450. A third levelled off, and showed no time.
Near balance the lower bound is often several times too early.
