# The storms' times are predictions

## The problem

In the simulator code took no time, so a storm's repair ran at whatever rate was set. Real hosts at their peak did not. And a rack's repair had become a third
slower, for reasons unknown.

## What is charged

| option | verdict |
| --- | --- |
| Time the real code as the simulator runs it. | A seed would no longer replay, and the drivers, which do most of the work, are not there. |
| A cost for each event and action, on the thread that would do it. | Messages are opaque to the simulator, and nothing that we can measure tells their cost from the rest. |
| **A cost for each request and flash operation, on one pool of threads.** | Built. Each cost is what one benchmark measures when it saturates its cores. |

[lab/sim/README.md](../lab/sim/README.md#what-work-costs) has the costs. In a storm they are slowed with the rates. Only guests' requests and background work are held up.
A log write uses its time without waiting for it, because the protocol's timers are not slowed, and would take every record for late.

The owner's and the mirror's parts of a write could not be told apart. One core that only owned took 8 µs for a small write, and one that also mirrored
took 20, which would make mirroring the dearer half. Every host does both, so only the sum is used.

## The costs found a livelock in repair

With costs, the deep rack's repair never ended at rates ÷ 1,000. We first blamed the scale, since timeouts are not slowed, and ran the rack at ÷ 200. A trace
showed a defect. Nothing bounded the chunks that a lender was reading. Once its queue was over a second long, each borrower gave up and asked again, and the lender
went on to read every chunk for nobody. After 170 s, 16 lenders were busy, their queues were up to 86 s long, and 1,714 of 1,716 chunks came too late. Real flash or
processors that are slow enough can do the same.

A lender now refuses while the chunks that it is reading, times what the last one took, come to a limit. A fixed count that is low enough for a slow host would hold back a fast one, and a longer
timeout would only move the point of collapse.

| limit | a rack of 13 hosts and 130 disks, with 850 GB on each | one death among 28 hosts, with a fail-over |
| --- | ---: | ---: |
| none | not ended after 180 simulated seconds | 61 s |
| 2 s | ends after 63 | 67 s |
| **4 s** | ends after 64 | 61 s |

The host that takes a copy has no such limit. While the deep rack was at its busiest, with the limit of 2 s, one copy still timed out at its owner for every five that succeeded.

## Why the rack was slower

There were two causes. All figures are for `--storm rack --hosts 48 --dirty-gb 850`, without costs and at 500 MB a second.

**Even shares met a rule in repair.** Bisection put the change at 27ff97d, which spreads a host's log evenly over its partners: three seeds took 620 to 735 s
before it, and 910 to 936 s with it. It left the fullest host at 72% instead of 65%. From 55% full, repair sent copies only to holders within 2% of
the emptiest, so a few hosts took them all, at their own rate.

| copies go to holders within | time, s | fullest host afterwards | the same, with 1,000 GB on each |
| --- | ---: | ---: | ---: |
| 2% of the emptiest | 877 | 73.5% | 743 s, 84.5% |
| 10% | 606 | 74.2% | 743 s, 88.3% |
| any distance | 607 | 77.8% | |

So it is now 10% up to the level at which writers are slowed, and 2% beyond, where the wider band gained nothing and cost room.

**The stamps' cost was the scale's.** A takeover reads its volume's journal and superblock, and the number of those reads does not fall with the rates. They queued
at an array that had been slowed a thousandfold, behind guests' misses, and each read that the stamps added cost seconds. At full size it costs 4 ms. With
`--quick-journals` those reads skip the queue. The tests leave it off, since a slow takeover is the harder case. Every disk then had an owner after 5.4 s instead of 17.6, and the repair took 877 s instead of 898.
