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

Small writes' p99 on real processes was not measured while data was logged again.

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
With two thirds overwritten it gives 73 hours against 22. The storms spend 9 to 14% of the array on stamps, and let swept log wait for hours. No run at a truer scale has shown whether that is all of the difference.
