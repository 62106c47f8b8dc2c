# Getting more from each array operation

## The problem

With flash full, an array operation carried about three small writes. A write began at the due sector, so it missed every neighbour before it. A lone block cost a whole operation. A log of
overwritten records was freed only as fast as the array took its few live ones.

## Each step's gain

These are single runs of `tandem-lab sim --storm full --hosts 4 --workload plain`, on the first version. At this scale a segment is a twentieth of a disk's log, so stamps are far more frequent than at full size.

| step | guest writes for each operation | operations spent on superblocks | oldest data | drive writes a day |
| --- | --- | --- | --- | --- |
| before | 2.53 | 16% | 104 h | 0.42 |
| aim | 3.22 | 20% | 50 h | 0.53 |
| and turns by the size of the log | 3.21 | 20% | 48 h | 0.53 |
| and logging sparse data again | 3.54 | 31% | 124 h | 0.91 |
| and compacting | 3.53 | 31% | 124 h | 0.88 |

Turns by size gain nothing when every disk is overloaded. They took `debt` from 1,507 to 1,699 writes a second, and the fullest host of `week` from 87% to 84%.
The superblocks' share is the likely reason why `debt` fell from 1,721 to 1,276 when stamps came. That was not bisected.

## The final version

| load | before | after |
| --- | --- | --- |
| real processes, one run: 512 MiB of flash, a 2 GiB disk, 300 operations a second, stamps included | 3.23 | 5.79 |
| the same with a 1 GiB disk and 150 operations; aiming alone gave 7.89 | 5.21 | 10.44 |
| `full --shrink 10000`, `plain`; in brackets without stamps | not run | 4.63 (5.37) |
| the same, `mixed`; at the default scale the first version took it from 0.75 to 0.93 | not run | 1.78 (2.13) |
| `full`, `plain`, operations of 256 KiB, with or without logging again; flash reached 90% in both | | 6.15 (8.82) |
| hours of peak, `overwriting`, `--shrink 5000`, without and with logging again | 10.9 | 22.3 |
| `debt`, three seeds: writes a second | 1,252 to 1,302 | 1,600 to 1,668 |
| the same: fullest host | 87.9 to 89.1% | 87.0 to 87.1% |
| the same: a modest disk's longest write | 0.40 ms | 0.45 to 0.53 ms |
| the same: read p99, in array latencies | 1.68 to 1.87 | **1.96 to 2.20** |

## Each step again, at a truer scale

A trial build turned the steps on one by one, for `--storm full --hosts 4 --shrink 10000 --hours 100`. These are guest writes for each array operation, stamps included, for three seeds.

| step | `plain`, 64 KiB | `plain`, 256 KiB | `mixed`, 64 KiB |
| --- | --- | --- | --- |
| none | 2.88, 2.87, 2.85 | 6.11, 6.08, 6.04 | 1.31, 1.31, 1.33 |
| aim | 3.88, 3.84, 3.84 | 8.25, 8.23, 8.17 | |
| and turns by the size of the log | 3.80, 3.78, 3.79 | 9.28, 9.17; one run timed out | |
| and logging sparse data again | 4.38, 4.59, 4.16 | timed out | |
| and compacting | 4.44, 4.64, 4.37 | timed out | 1.80, 1.81, 1.76 |

So the goal of 5.5 is missed in the simulator. Without stamps it would be 5.05 to 5.39. In one run of `mixed` the fullest host reached 90%.

Fewer stamps were tried in four ways, and none was kept. The operations that they saved were lost again, because more of the flash held swept log and less held dirty data.

| stamps | writes for each operation | stamps' share | `debt`, six seeds: fullest host, and read p99 |
| --- | --- | --- | --- |
| as they are: after 64 writes, or 16 from 85% full | 4.37 to 4.64 | 14% | 86.8%, 1.78 to 2.04 |
| after 128 and 64 | 4.30 to 4.61 | 13% | 86.8%, 1.79 to 2.04 |
| after 256 and 64, and 4% of the flash may wait | 4.57 to 4.60 | 11% | 86.9%, 1.80 to 2.08; a modest write took 1.02 ms |
| after 128, or 16 from 87%, and early only for a disk with a sixth of all that waits | 4.29 to 4.64 | 7% | 88.6%, 1.82 to 3.64 |
| the same, and data is logged again up to 1.25 times the usual gain | 4.81 to 4.91 | 10% | with 1.12 times: 88.2%, 2.06 to 2.37 |

## Reads' p99

This is read p99 in `debt`, in array latencies, by the reads that destage allows for each write. The lowest rate costs about 5% of the writes while guests miss the cache.

| | four hosts | six hosts | writes a second |
| --- | --- | --- | --- |
| 0.3.0, which has no stamps | 1.68, 1.88, 1.88 | 1.56, 1.52, 1.59 | 1,710 to 1,773 |
| 0.8 | 1.78 to 2.04, six seeds | 1.66, 1.67, 1.76 | 1,624 to 1,699 |
| 0.7 | 1.65 to 1.94, six seeds | | 1,568 to 1,647 |
| **0.65** | 1.71, 1.61, 1.61, 1.59 | 1.49, 1.51, 1.48 | 1,523 to 1,582 |

Charging three reads for each slow miss, at 0.8, gave 1.93 and 1.77.

## Small writes while data is logged again

fio made 12,000 writes of 4 KiB a second over NBD, with Zipf 1.1, on two hosts with 1 GiB of flash and an array of 300 operations. This is p99 in µs for spans of 4 s, in three runs on a quiet machine.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| from 19 to 59% full | 248, 246 | 267, 287 | 259, 292 |
| then compacting, at 63 to 73% | 241, 231, 245, 246 | 271, 288, 284, 265 | 286, 274, 265, 237 |
| without logging again, from 59 to 75% | 250 | 287 | 281 |

Without logging again the guest was then slowed to 1,800 writes a second.

## A sweep after a pause

`burst` took 1.23 to 1.25 times the fewest possible writes to drain. Each disk's running sweep went on with the data that was due when it began, and a second pass then wrote the rest.
Once a guest has paused for `hold`, the running sweep now takes all that lies ahead of it. That gives 1.14 to 1.15. Bridging gaps for 2 s after the array's queue empties gave 1.23, and no early stamps for those 2 s gave 1.24.

## What failed

- **Read p99 rose to 3.1 to 3.8.** Nearly every aimed write reads its gaps. Rationing those reads against guests' misses gave 2.2 to 2.5, and counting the superblocks' reads too gave 2.0 to 2.2.
  A ration of 0.7 reads for each write was no better than 0.8. One run of the first form at 0.3 gave 1.6.
- **Stamping only the disk with the most to free,** or only at 4% of the flash, did not help reads, and twice stalled a modest disk for over 100 ms.
- **Compacting gained nothing at first.** It makes few writes, so its stamp came only once writers were slowed. Stamps are now called for from 70%.
- **Turns by log over fair share** cancelled the operator's weights. The log is now compared with the host's mean.
- **The array's latency** was a poor sign that operations are scarce, because each short sweep begins with an empty queue. A recent wait for a permit counts too.
- **On small flash, copies came back in waves,** and a slowed writer swung between 45 and 660 writes a second. Ending copies at 85%, 80% or 70% did not reliably cure that.
  Sparse data is now logged again only if a lap of the log takes 15 s. Compacting starts below 50% live, since at 60% it fired on even loads.

## The age limit

With four hours of peak a day, the oldest data of `week` was 140 hours old, at 0.63 drive writes a day. The default of seven days lets such a week use its laps.
The limit only ends logging again. One lap takes as long as the array needs.

## The sizing model

The model has the same rules, but stamps and segments at their real sizes. It gives 11.6 hours from empty where `full --shrink 10000` gives 8.8, and 60% full for a week where `week` gives 80%.
With two thirds overwritten it gives 73 hours against 22. The storms spend 9 to 14% of the array on stamps, and let swept log wait for hours. Runs at a truer scale closed only part of the gap, so `tandem sizing` now runs the model with [bad luck](bugs/forecasts-are-far-off.md#a-range-in-place-of-one-figure).
The storms' small segments waste 7% of their flash, so the model is given that much less here.

| | model | storm, and what its sizes are divided by |
| --- | --- | --- |
| hours from empty | 8.3 | 8.8 at 10,000, and 9.2 at 2,000 |
| the same with two thirds overwritten | 19.8 | 19.7 at 10,000, 22.3 at 5,000, and 27.7 at 2,000 |
| fullest in a week | 77% | 75% at 3,000 |

Near balance it is therefore too cautious at full size. `lab/sim/tests/storms.rs` checks the first two rows at 10,000.

## The sizing model's margins, and the limits on logging again

The manual of 0.6.0 leaves these details out.

The model errs on the safe side: it takes the array to be 5% slower, and keeps up to 6% of the flash for space that comes back late. A load that the array nearly keeps up with can
last much longer than it says. With the load above, the scaled-down simulator lasts 8.8 to 9.2 hours. The model takes all hosts to be equally busy, and the array to have reads to spare, so size for your busiest hosts.

| setting | default | what it trades |
| --- | --- | --- |
| `array_operation_bytes` | 64K | Up to 1M. Larger operations carry more writes, need more bandwidth, and make thin volumes allocate more. |
| `relog_bytes_per_second` | 200 MB | Logging data again doubles the peak if two thirds of the writes are overwritten. In overload it can double the wear and the age of dirty data. 0 turns it off. |
| `relog_age_limit` | 7 days | Data is not logged again if it would then be older than this, and never more than three times. |
