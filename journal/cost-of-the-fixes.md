# What the fixes cost

The fixes in [bugs/](bugs/README.md) up to e8a7632 were measured against eb67427, the last commit before them. Each build ran three times, in turn, on an otherwise idle virtual machine with 32 cores, with flash in
mapped memory. Nothing was tuned afterwards. All runs had `--subjects tandem --no-drain`, and no request failed.

| `tandem-lab bench` | figure | eb67427 | with the fixes |
| --- | --- | --- | --- |
| `latency --workload peak` | small writes' p99 on the worst host, µs | 228, 227, 320 | 235, 232, 256 |
| `latency --workload mixed` | the same | 536, 366, 1,085 | 794, 982, 463 |
| `migration` | the longest wait of any request, ms | 59, 23, 59 | 79, 61, 35 |
| `failover --dirty 500M` | until a forced attach serves, s | 0.57, 0.56, 0.59 | 0.56, 0.57, 0.58 |
| the same | until a restarted host serves, s | 0.72, 0.69, 0.75 | 0.71, 0.77, 0.75 |
| `host-failover --dirty 500M --duration 8s` | until all of a dead host's disks are served, s | 0.82, 0.82, 0.82 | 3.81, 4.56, 3.82 |

**A fail-over without `--force` takes 3 s longer,** because it [waits for the dead host's lease](bugs/failover-takes-a-live-host.md). That misses the benchmark's goal of 1.5 s.

The other differences are within the spread of three runs. That is wide for `mixed` and for migrations, so a cost of less than about half would not show there. A migration's guest does wait for four more
round trips to the array, which [its epoch now needs](bugs/unfenced-handover-forks-history.md).

These runs use the test array. The costs on iSCSI and Ceph were not measured: a durable write takes one more round trip on iSCSI and waits for the commands beside it, and a takeover on Ceph visits every placement group.
Nor were large writes measured alone, whose records now carry a digest.

## With the fixes of the hangs and the security holes

The same, for b3485a80 against eb67427. No request failed.

| `tandem-lab bench` | figure | eb67427 | with the fixes |
| --- | --- | --- | --- |
| `latency --workload peak` | small writes' p99 on the worst host, µs | 201, 204, 1,470 | 227, 295, 217 |
| `latency --workload mixed` | the same | 401, 357, 325 | 681, 542, 405 |
| `migration` | the same, while disks move | 1,960, 803, 1,236 | 3,795, 1,898, 4,815 |
| the same | the longest wait of any request, ms | 107, 38, 40 | 44, 40, 46 |
| `failover --dirty 500M` | until a forced attach serves, s | 0.58, 0.59, 0.57 | 0.58, 0.58, 0.57 |
| the same | until a restarted host serves, s | 0.69, 0.78, 0.72 | 0.75, 0.74, 0.72 |
| `host-failover --dirty 500M --duration 8s` | until all of a dead host's disks are served, s | 0.80, 0.90, 0.84 | 3.84, 3.83, 4.16 |

**With mixed traffic, every run's p99 was worse than every one at eb67427,** by half at the median. While disks move, the median p99 is three times as high. At peak it is a tenth higher, and the worst run was eb67427's.
Which fixes cost that was not looked into.

Three of the storms on 240 simulated hosts ran at c4780aac, before the last changes to destage, and met every goal. The debt storm's figures are within a few percent of [those recorded](../docs/storms/debt.txt), but for its longest write of a
disk within its share, 0.78 ms against 0.63. In the storm of a host's death, **etcd took up to 7,250 writes a second, against the 256 that are recorded.** The cause is [the commit points of idle disks](bugs/rotted-newest-record-is-silent.md).
On 48 hosts, 141 of the owners' 146 swaps in the busiest fifth of a second were those, made when the quieter disks had all stood still since the end of the burst. Such a wave has one swap for each disk, and a host's next ones
come at 3.3 a second. Spreading the first wave too would add up to 6 s to the time in which a disk's last write has no witness, so it was left.

**The maintenance storm failed,** with a migration that was refused for a full ledger. [The fault was older](bugs/full-ledgers-swamp-etcd.md) than these fixes. The other runs of `make storms` were not made.

## With the fixes of what the attacks found

The same, for cf162963 against eb67427. No request failed. Both commits had runs that were far worse than their others.

| `tandem-lab bench` | figure | eb67427 | with the fixes |
| --- | --- | --- | --- |
| `latency --workload peak` | small writes' p99 on the worst host, µs | 251, 249, 231 | 267, 235, 261 |
| `latency --workload mixed` | the same | 1,886, 332, 405 | 457, 734, 2,351 |
| `migration` | the same, while disks move | 3,313, 528, 3,455 | 4,068, 3,429, 6,039 |
| the same | the longest wait of any request, ms | 299, 27, 45 | 38, 56, 102 |
| `failover --dirty 500M` | until a forced attach serves, s | 0.59, 0.60, 0.57 | 0.57, 0.57, 0.58 |
| the same | until a restarted host serves, s | 0.73, 0.73, 0.76 | 0.72, 0.73, 0.79 |
| `host-failover --dirty 500M --duration 8s` | until all of a dead host's disks are served, s | 0.83, 0.83, 0.81 | 3.82, 3.84, 4.23 |

At the median, the p99 is 5% higher at peak, 80% higher with mixed traffic, and a quarter higher while disks move.

All of [the storms](../docs/storms) ran at 549be333. Against the results that were recorded before, some of which were much older than eb67427:

- A calm host makes 5.3 swaps a second in etcd, where it made 3.3.
- A host that has lost all its peers has a write p99 of 35 ms against 19, and of 99 ms against 56 with 400 GB dirty. The cause was not looked into.
- In the maintenance of 240 hosts the fullest reaches 92%, where writes go through to the array, against 81%. A rack takes 31 s to empty, against 4. Code took no time in that older run.

## With the fixes of what the testers found

The same, for 7998ae6c against eb67427. No request failed.

| `tandem-lab bench` | figure | eb67427 | with the fixes |
| --- | --- | --- | --- |
| `latency --workload peak` | small writes' p99 on the worst host, µs | 257, 359, 238 | 287, 288, 276 |
| `latency --workload mixed` | the same | 1,798, 911, 1,009 | 5,436, 2,608, 1,499 |
| `migration` | the same, while disks move | 647, 3,239, 485 | 30,239, 3,994, 8,121 |
| the same | the longest wait of any request, ms | 137, 62, 29 | 224, 74, 50 |
| `failover --dirty 500M` | until a forced attach serves, s | 0.61, 0.57, 0.58 | 0.57, 0.62, 0.57 |
| the same | until a restarted host serves, s | 0.71, 0.73, 0.75 | 0.73, 0.76, 0.76 |
| `host-failover --dirty 500M --duration 8s` | until all of a dead host's disks are served, s | 0.81, 0.84, 0.82 | 3.79, 3.82, 4.19 |

At the median, the p99 is 12% higher at peak, **2.6 times as high with mixed traffic, and twelve times while disks move.** The machine was noisier than before: eb67427's own median with mixed traffic was 1,009 µs, against 405 the last time.
The two worst runs with the fixes were also those in which its processors waited longest for their host. The new [round trip in each read](bugs/slow-clock-lets-stale-owner-read.md#cost) may be part of the cause. That was not looked into.

## What the first fixes after 0.4.0 cost

e2158fff and 84210b9e ran in turn on a machine that did nothing else: the peak load over vhost-user, for 4 s each time. The p99 of small writes was 230, 208 and 209 µs before, and 210, 225 and 219 µs after.
The warm-ups gave 224 and 202. That is within the noise. The benchmark of migrations gave no result.

## What the fixes up to 5af6e044 cost

e2158fff and 5af6e044 ran in turn, three times each, on a machine with 32 cores that did nothing else. There was no warm-up, and no final drain.

| `tandem-lab bench` | figure | e2158fff | 5af6e044 |
| --- | --- | --- | --- |
| `latency --workload peak --duration 4s` | small writes' p99 on the worst host, µs | 239, 221, 215 | 247, 219, 254 |
| `migration --dirty 100M` | the longest wait of any request, ms | 63, 59, 43 | 33, 44, 67 |

The median p99 is 12% higher, but the ranges overlap, so three runs do not show a cost. Ceph, iSCSI, write-through and libvirt were not timed.

## What the fixes of 0.5.0 cost

The same, for e2158fff and c5fb94da. No request of the migrations failed.

| `tandem-lab bench` | figure | e2158fff | c5fb94da |
| --- | --- | --- | --- |
| `latency --workload peak --duration 4s` | small writes' p99 on the worst host, µs | 316, 682, 232 | 239, 493, 239 |
| `migration --dirty 100M` | the same, while disks move | 3,539, 2,980, 555 | 3,029, 5,606, 358 |
| the same | the longest wait of any request, ms | 59, 56, 46 | 60, 57, 45 |

The machine was noisy: its processors waited longest for their host in the second pair of runs, and hardly at all in the third. Three runs show no cost and no gain. Ceph, iSCSI, write-through and libvirt were not timed.

## The fixes after 0.6.0

These are plain builds of e310862f and of 95bc5039, in three runs of `tandem-lab bench --turns --duration 5s --no-drain` on an AMD EPYC with nothing else running. Each figure is small writes' p99 in µs, with the fixes first.

| workload | first run | second run | third run |
| --- | --- | --- | --- |
| `peak` | 178 and 181 | 196 and 198 | 188 and 189 |
| `mixed` | 595 and 536 | 257 and 326 | 258 and 248 |

The hypervisor held the processors back for 0.15, 0.14 and 0.14 s. `peak` is unchanged, and `mixed` differs by less than its runs do.
Under `mixed`, large writes' medians were 555, 539 and 428 µs against 510, 454 and 439, and large reads' were 476, 486 and 379 against 444, 365 and 370. That may be the wait for [a segment's label](labels-first.md), and was not traced.
