# Telling a queue at the array from an array that is slower

## The problem

Each shard has a window for its writes at the array, and one for its misses. Both took any latency above the best that they had seen for a queue, and shrank. Four stalls came from that:

- An idle array slowed from 4 to 12 ms, and cold reads waited for 25 s.
- The same made drains ten times slower, until a restart.
- So did one fast volume, even after it was detached.
- [Busy cores](bugs/busy-host-closes-its-miss-window.md) or [a busy link](bugs/cold-reads-wait-in-a-flood.md) closed the window for misses.

The obvious cure is to test whether shrinking helped, and to take the latency as the new baseline if it did not. The trap is that one shard among 720 cannot move the array's queue at all. Shrinking never helps it, so it
adopts the others' queue and adds to it, and then they adopt that.

## The model

`share/controller/tests.rs` has windows that always have work, at an array with one queue. It runs a minute of 72 shards in a tenth of a second, and it refuted three designs that had each looked sound on paper. The
figures are the mean latency of a 4 ms array that 72 shards have saturated for 15 to 45 s, after starting one by one. Requests vary by a quarter either way. The writers mean to keep 13 ms queued, so 17 ms is right for them.

| design | reads, ms | writes, ms |
| --- | ---: | ---: |
| 1. Shrink by a quarter after 20 round trips in a queue, and adopt the latency if it has not fallen in 36. | 23 | 89 |
| 2. The same, but a baseline that no trial has confirmed closes its window at once, and fully. | 12 | 30 |
| 2, and adopt only a steady latency. One shard alone then used 6 to 32% of an array that had slowed. | 13 | 22 |
| 3. Adopt on probation, and keep the baseline only if the window then grows fourfold without a queue (360 shards). | 24 | 235 |
| **4. All shrink at the same time of day, twice a second.** | 5.1 | 17.2 |

The first three relied on hosts falling into step, because they all see one queue. They did not. A host left its trial as soon as latency fell a little, so the queue never emptied. The first is the commit before the one that added this file.
The other two were variations of it in the model only.

The fourth is also the shortest, and replaced two special cases in the window for misses. It needs clocks that agree, which nothing else in Tandem does. With 360 shards, before the tuning below:

| clocks are spread over | reads, ms | writes, ms |
| --- | ---: | ---: |
| 1 ms | 4.9 | 17.2 |
| 10 ms | 5.0 | 17.2 |
| 50 ms | 11 | 19 |
| 500 ms, which is no agreement at all | 69 | 149 |

So wrong clocks cost latency at a saturated array, and the cost is bounded. Throughput stayed at 100%.

## Tuning it in the simulator

| try | result |
| --- | --- |
| Writes keep half of their window in a trial, at least 8 round trips apart. | The burst storm kept the array 81% busy, against 93% before and a goal of 90. |
| Seven tenths, 32 round trips apart. | 89.5% |
| **Three quarters, 40 round trips apart.** | 91.7% |
| A trial ends two unqueued round trips after the queue has gone, and allows for writes that are still gathering their data. | Needed at arrays of a few hundred operations a second, where a load that levels off was otherwise forecast to fill the flash in 84 seconds of 120. |
| No trial unless there seems to be a queue. | 92.1%, but a neighbour's slowest miss took 2.2 times its usual time, and the model lost a third of an array that had slowed. Undone. |
| The baseline is the mean plus one deviation. | That miss took 2.15 times its usual time, against a limit of 2. |
| Plus a quarter of one. | 1.5 to 1.8 times on ten seeds, but one seed used only 86% of the array. |
| **Plus a third.** | All ten seeds meet both limits. The old window passed that test by the luck of its one seed. |

## A baseline that is a little too low

Run on twenty seeds, the first version kept one cold disk at 200 to 4,800 reads a second on four of them, where 7,800 is right. A small window sends one or two requests in a trial, so its baseline could stay a few percent too low for seconds.
That alone would only slow its growth. But one slow request at the start of a trial also ended the window's quick opening for good.

| try, each on top of the last | one cold disk, worst seed | a busy host's worst second | 256 reads after the array slows, worst seed |
| --- | ---: | ---: | ---: |
| The first baseline is a mean, and a closed window's trial counts fully. | 7,822 | 117 | 1.9 s |
| A weaker form of that, since the model's queue grew; a great deviation counts for more. | 525 | 183 | 3.5 s |
| One request's time is rounded up by a deviation. | 5,555 | 187 | 3.2 s |
| **The window opens quickly whenever trials bring no relief,** in place of the flag and of the rule for closed windows. | 7,767 | 307 | 1.1 s |

A neighbour's slowest of 100 misses at a saturated array takes 1.64 to 1.98 times its usual time on those seeds, against a limit of 2. That is a thin margin.

The allowance for writes that are still gathering was too generous at first. Their reads of gaps queue at the array too, so a trial left a queue, and the baseline of a 14 ms array drifted to 71 ms. Gathering now counts for two unqueued reads at most.

## Permits that leaked

Work that was overdue gave up its permit after 50 ms, until some work had ended and shown what is usual. At an array that is seconds behind, the queue for superblocks' reads so let twenty through each second, and takeovers missed their deadlines behind them.
The limit now doubles with each permit that is given up, and one quick write brings it back. By itself that was not measured. With the new window, every disk of the dead rack has an owner after 19 s, against 105 s before and 21 s in 0.3.0.

Twenty slow volumes then held a healthy disk's drain for over 120 s. We blamed the charge for slow work, and were wrong. A log showed that its data was written after 20 s, and that its stamp then waited for eight turns of every slow disk.
A superblock's place in the queue now depends on how quickly its own volume last answered, and that drain takes 17 s. It took 39 s with the old window.

## Zeros

One request could zero 1 GiB for one permit, however long that took.

- A volume's requests now start at 64 MiB, and follow what it zeroes in half a second (`owner/array/zeros.rs`). Cutting them up inside the connection would have needed no caller to know, but the range lock and the wait of a flush would still have covered the whole.
- A disk pays a permit for each 64 MiB. Charging by time fails, because the neighbours' writes wait behind the zeros and take as long.
- tgt carries out a WRITE SAME one sector at a time, and it must run alone there. Over 16 KiB, it now gets plain writes. Short WRITE SAMEs would have freed the reads, but a resize would still have waited for all of them.

## On real processes

One run each, of a debug build on four cores of a busy machine.

| case | before | now | its control now |
| --- | ---: | ---: | ---: |
| the longest cold read, after the array slows from 4 to 12 ms | 20.6 s | 1.7 s | 2.0 s |
| a drain after the same | 17.9 s | 2.7 s | 1.6 s |
| a drain after a fast volume | 7.1 s | 0.8 s | 0.8 s |
| a drain beside a neighbour's trim | 15.0 s | 3.7 s | 1.8 s |
| a read during a trim, on a thick LUN of tgt | 13.1 s | 0.02 s | 0.04 s |
| a write during a resize there | 12.1 s | 0.35 s | 0.18 s |

## What is left

- Trials cost about 2% of a saturated array's throughput at 4 ms, and more where round trips are longer.
- A shard has one baseline for all of its volumes. Volumes of very different speeds are kept apart only by the charge for overdue work.
- Nothing warns of clocks that disagree.

## A host's own stalls

The story of a host whose cores are busy passed only for its own seed: of twelve seeds, eight had a second with under 200 misses. A miss now
sets a timer for when it should be over, and the window ignores it if that timer fires late. These are the misses in each of eight seconds.

| | first seed | second seed |
| --- | --- | --- |
| before | 352 to 1,426 | 102 to 1,390 |
| the timer's lateness is subtracted from the latency | 167 to 4,852 | not run |
| **such a miss is ignored** | 1,457 to 4,889 | 120 to 4,862 |
| the same, with further timers for as long as the miss lasts | 121 to 4,883 | not run |

So the host does several times as many misses, but the window can still close for a second or two. The cause of that is not known. One guess is
that the story's pauses come every 20 ms, and so can spoil every trial.

It was reverted once the window's bad starts were mended, since the story then passes without it.

## One quick request after a change

When the array went from 8 to 16 ms, a closed window's only request in a trial could take 13 ms. That became the baseline, and later trials only nudged it, so
the window stayed closed for two seconds in one of 20 seeds. After a great change, the baseline is now at least the recent mean, if that is near the request.
Treating smaller errors as changes while the window is closed did not help, and took a neighbour's miss to 2.17 times its usual time.

That left about one seed in a hundred. Traces of six showed the same start: the trial's request took 12.4 to 13.9 ms, and the recent mean either still held requests of 8 ms or had just been pulled down by that
request. The error was in taking any one moment's figure. These are the times of the burst in ms, on 480 seeds, and how many times its usual time a neighbour's slowest miss took, on 96.

| | median | worst | the neighbour, worst |
| --- | ---: | ---: | ---: |
| before | 600 | 3,066 | 1.93 |
| A later trial's request counts as a change if it is near the recent mean. This was our guess. | 600 | 3,066 | 2.26 |
| After a rise, the baseline is the mean of the next 12 requests, unless they show a queue. | 640 | 943 | 1.95 |
| **The same, in place of the rule about the recent mean.** | 644 | 1,075 | 1.95 |
| The same, and the trial's request is not rounded up either. | 665 | 4,748 | 2.07 |

On 1,200 fresh seeds the worst was 2,995 before, 4,277 for the third row, and 1,102 for the one that was chosen. It costs the usual burst 40 ms. One cold disk's rate and a busy host's worst second did not change.

## The neighbour's margin

Changes to the order of tasks took one of the neighbour's 20 seeds to 2.05, past its limit of 2. These are 80 seeds of that test, with the window for reads changed:

| change | slowest miss over its usual time: mean | worst | reads a second: mean | fewest |
| --- | ---: | ---: | ---: | ---: |
| none | 1.76 | 2.05 | 1,192 | 1,128 |
| no tolerance, in place of 2% | 1.71 | 1.94 | 1,164 | 1,043 |
| half the step for fairness | 1.75 | 1.97 | 1,172 | 1,095 |
| open by 15% in a round trip, in place of 25% | 1.70 | 2.00 | 1,185 | 1,126 |
| **by an eighth** | 1.71 | 1.91 | 1,187 | 1,138 |
| by a tenth | 1.71 | 2.00 | 1,187 | 1,143 |

A few quick reads at a full array pass for room, and the window overshot. Opening more slowly costs almost no reads, and a tenth failed the test of a busy host. An eighth and its neighbours differ only by chance.
The limit is now 3.2 deviations from the mean, where it was 2.4, so about one change of order in 50 may still fail this test.

## The first baseline

The neighbour's test failed again, at 2.03, with a mean of 1.76 on 30 seeds. The window had not changed. In all nine seeds above 1.8, the slowest miss was one of the first eight.

A trace showed why. Three windows opened together, so the mean of their first 32 reads included their own queue: two had a baseline of 7 ms where 4.9 is right. The first trial only nudged one of them, to 6.5 ms, and the second put it right.
The cold disks now start just after a trial, so the test begins to measure before the second one. Starting them at another moment hid the fault. Which change moved their start was not traced.

These are the first 20 misses of 60 seeds:

| change | slowest miss over its usual time: mean | worst | reads a second: mean | fewest |
| --- | ---: | ---: | ---: | ---: |
| none | 1.76 | 2.08 | 1,205 | 1,167 |
| none, but the cold disks start 400 ms later | 1.65 | 1.88 | 1,200 | 1,152 |
| The first baseline counts as only one of a trial's requests. | 1.68 | 2.06 | 1,198 | 1,121 |
| The same, and the first trial is twice as deep. | 1.69 | 2.04 | 1,197 | 1,121 |
| The first trial replaces it. | 1.61 | 1.95 | 1,196 | 1,108 |
| **The window stays at one for its first 32 reads.** | 1.59 | 1.81 | 1,192 | 1,147 |
| It stays there for 16. | 1.61 | 1.93 | 1,195 | 1,154 |
| It stays there for 12, which also give the baseline. | 1.60 | 1.94 | 1,188 | 1,122 |

With all 100 misses, on 180 fresh seeds of which 60 start at other moments, the mean is 1.67 and the worst 1.94. The fewest reads were 1,128. Each limit is about four deviations from its mean.

The cost is that after a daemon starts, each shard's first 32 misses get one permit at a time. That takes about 130 ms at an array of 4 ms.

## Destage in detail

This is how 0.6.0 behaves, in more detail than [architecture.md](../docs/architecture.md) needs.

A sweep goes through the disk in address order and writes what is still live before some position, one operation at a time,
with all dirty neighbours. It bridges gaps from the cache or, when the array has reads to spare, from the array. After a
flush and a stamp, the watermark rises and holders free their space. When space is short, sweeps are sized to end within seconds, and a drain takes turns with them.
A sweep that can neither write a block nor log it again still frees the log before the oldest such block.

A short sweep aims each write at the densest window that covers the due data (`destage/aim.rs`), and disks get their turns by the size of their logs. If that window is poorer than usual, or under half of the log is live,
the sweep appends the data to the log again and spends no operation on it (`destage/relog.rs`, `owner/destager/relog.rs`). The copy is an ordinary record, and the watermark passes the original only once the copy has committed.
Data is logged again at most three times, and never in a drain, a checkpoint or a takeover.

Each shard sizes its windows at the array, one for writes and one for misses, by the latency that it sees (`share/controller.rs`). Twice a second it shrinks them for
a few round trips, and takes the latency that is left as the array's own. So an array that has become slower is in full use again within about a second. All hosts do that at the same time of day,
because one alone cannot empty the array's queue. If their clocks differ by much more than 10 ms, misses at a saturated array take longer.

A fuller host keeps more writes queued at the array. From 80% full, disks beyond
their fair share are eased down to their own drain rate, which they reach before 85%. From 90%, writes go through to the
array, where destage keeps about half of the operations; the rest of the flash is for repair.
A write that still waits for its turn at the array goes into the log as soon as that would take it without slowing.
While etcd leaves a host's swaps unanswered, no log can be freed, so nobody is slowed: disks beyond their fair share write through, and leave the room to the others.

A shard's disks share that window, and one volume may be far slower than the rest. So a permit is for one try of one write, and a disk falls back in the queue by the time that it keeps one beyond
what is usual. Work that takes four times the usual, and at least 50 ms, loses its permit. Its disk's destage then starts nothing new until it has ended.
