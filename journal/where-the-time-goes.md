# Where the time goes

The main job is a small write, acknowledged on two hosts at the fleet's peak while destage runs.

The question that one machine cannot answer: with 240 hosts, 5,040 disks and 2 million writes a second, does a write cost more than it does among a
few hosts, and where? One machine has cores for five hosts at that rate, and each of those has four partners where a real host has 24.

## 240 hosts

The fleet took 1.99 million writes a second, with no error and no wrong read. On the median host a typical write took 1.2 times the limit, and the
p99 took 1.4 times. But the limit was 5 ms, so **this run says nothing about 200 µs**. A tenth of the hosts had a p99 over half a second,
because their busiest disk filled its window of 32 small writes.

### The conditions

| | |
| --- | --- |
| hosts | 240 virtual machines with six cores of AMD EPYC (family 26), in 12 racks. The daemon had three cores, which is one shard and one link thread. The stand-in for a drive had one, and the generator one. |
| build | The plain release build of 795533cd, with default settings and TLS. |
| flash | 8 GiB in memory, on the polled stand-in: 20 µs for a write. |
| disks | 21 on each host, of 1.2 GB together. Real disks are 5,000 times larger, so destage here joins far more writes. |
| load | `tandem-lab bench site` on every host at once, over vhost-user. Hosts had 0.5 to 1.5 times the mean of 8,333 writes a second. |
| array | 12 test arrays on machines of their own, each with 20 hosts, 12,500 operations a second and 4 ms. |
| etcd | Three members of four cores. |
| network | Tunnels. A process on each machine carried all its packets, and took 0.53 of a core at peak. |

**The limit** for a write is one bare round trip to its mirror, plus the 20 µs of the mirror's flash. The owner's own copy is made meanwhile. Each host timed
that round trip during the run: 4 KiB out and 8 bytes back over plain TCP, about 500 times a second, to its disks' mirrors in proportion to their load.
Its threads sleep where Tandem's poll, so the limit errs high, and a few hosts beat it.

**What the tunnels hide.** The round trip was 2.2 ms at a fiftieth of the peak and 5.2 ms at peak, which is a few hundred times a real network's. Any cost under about 0.1 ms
is lost in that, and so is the whole of the real goal. Packets arrive in bursts, so batches are larger than they would be. Windows fill at rates that would never fill them on
a real network. Each array could take in only about 220 MB a second. The hypervisor also took 0.17 of a core from the median host, and up to 2 cores from others.

### The table

This is `peak`, in the last of three runs of 15 s. Times are in ms. Each row ranks the hosts by itself, so a column is not one host and does not add up.

| small writes, as the guest saw them | median host | 90% host | last host |
| --- | ---: | ---: | ---: |
| typical (p50) | 6.0 | 10.1 | 27.8 |
| its limit | 5.2 | 7.2 | 13.8 |
| each host's time over its own limit | 1.17 | 1.47 | 2.7 |
| slowest 1% (p99) | 33 | 541 | 7,286 |
| its limit | 23 | 35 | 69 |
| each host's time over its own limit | 1.39 | 16 | 206 |
| p99 in the first run | 37 | 869 | 9,673 |
| p99 in the second run, which was not traced | 33 | 668 | 6,331 |

The phases are from `tandem host trace`, on every host for the whole run. A cell has the mean of all writes, and then the mean of the slowest 1%.
The trace begins when the daemon can see a write, so it leaves out the wait in a guest whose queue is full. That wait is most of the last hosts' seconds.

| phase | median host | 90% host | last host |
| --- | ---: | ---: | ---: |
| the data thread's turn before | 0.04 / 0.20 | 0.15 / 0.75 | 1.1 / 7.4 |
| the front end's queue | 0.34 / 14.7 | 3.6 / 44.9 | 9.2 / 94.7 |
| the disk's window of uncommitted records | 0 / 0 | 0.01 / 0.34 | 0.48 / 27.0 |
| this host's flash, when it was the later copy | 0.02 / 0 | 0.07 / 0 | 0.32 / 1.8 |
| a mirror that did not answer | 0.07 / 1.7 | 0.12 / 3.4 | 0.21 / 5.9 |
| the link to the mirror | 6.3 / 20.6 | 9.3 / 32.6 | 21.1 / 52.4 |
| the mirror's flash | 0.48 / 1.1 | 0.59 / 1.7 | 0.82 / 4.4 |
| the answer | 0.06 / 0.14 | 0.14 / 0.46 | 0.64 / 2.1 |
| **all phases** | **7.4 / 38.7** | **13.7 / 73.8** | **31.8 / 175** |

The same traces give the shares of a write's time. The hosts are ranked by their p99.

| share of a write's time | first 90% of hosts | their slowest 1% of writes | last 10% of hosts |
| --- | ---: | ---: | ---: |
| computing: the turn before, and the answer | 1.5% | 1.1% | 2.7% |
| sending: the link, both ways | 82.8% | 52.5% | 63.7% |
| on a drive, here or at the mirror | 6.6% | 2.9% | 3.1% |
| waiting for the disk's earlier writes, in the front end's queue or the window | 8.2% | 38.8% | 30.1% |
| waiting for a late mirror | 0.9% | 4.7% | 0.4% |

While those writes waited on the first 90% of hosts, their data thread polled for 70% of the time, served small requests for 23%, did background work
for 4% and large requests for 1%, and had no core for 2.5%. So the machines mostly waited, and they waited for the network.

### Why the last hosts were last

| the median of | first 216 hosts | last 24 hosts | rank correlation with p99 |
| --- | ---: | ---: | ---: |
| load, over the mean | 0.97 | 1.25 | 0.49 |
| cores that the hypervisor took | 0.16 | 0.91 | 0.52 |
| bare round trip, p50 | 5.1 ms | 7.8 ms | 0.65 |
| load times round trip, relative | 1 | 1.8 | 0.77 |
| speed of one core, in MB of MD5 a second | 539 | 543 | 0.01 |

They had more work, on machines that were kept off their cores and so had longer round trips. No fault played a part. Ten hosts were among the last 24 in all three runs.

Those two causes are mild, and a window turned them into seconds. The front end gives the host at most 32 small writes of one disk at a time (`SMALL_WINDOW_BYTES`).
A last host's busiest disk makes about 2,800 writes a second, so it falls behind for good once a write takes 11 ms. On 23 of the last 24 hosts the slowest
writes were of the busiest disk, and on 23 their longest phase was the front end's queue. The guest's own queue holds 85 requests, so it would be the next bound.

### Pushing it

Each is one run. Times are the median host's, in ms, with the last host's in brackets.

| load | seconds | million writes a second: offered, done | p50 | p99 | bare round trip: p50, p99 | hosts with p99 over 1 s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `peak` ÷ 50 | 5 | 0.04, 0.04 | 2.4 (12) | 12 (105) | 2.2, 12 | 0 |
| `peak` | 15 | 2.00, 1.99 | 6.0 (28) | 33 (7,286) | 5.2, 23 | 14 |
| `peak`, and a host dies | 30 | 1.99, 1.99 | 6.1 (46) | 34 (10,112) | 5.3, 24 | 21 |
| `peak` × 2 | 10 | 4.00, 3.52 | 13 (1,457) | 3,897 (8,973) | 7.5, 30 | 196 |
| `peak` × 4 | 5 | 8.00, 5.17 | 770 (2,646) | 4,741 (5,929) | 11, 36 | 240 |
| `database` | 8 | 2.00, 1.95 | 12 (507) | 331 (6,428) | 6.5, 32 | 54 |
| `mixed` | 8 | 2.00, 1.17 | 1,067 (4,257) | 7,281 (8,883) | 18, 96 | 240 |

No request failed in any of them. The guests' reads checked 931 million sectors, and none was wrong.

**The death.** A host of average load was killed, and its flash was erased. `tandem host failover` returned after 2.4 s, and 1.8 GB then had one copy. None was left at the look
that began 8.8 s after the death. The 13 hosts whose round trips were timed to it showed no stall: in the next five seconds their median longest write was 32 to 47 ms, as before.
The host then came back empty, and took its disks back. Every host read all of its disks, and all 484 million sectors that had been written were right, the dead host's included.
Six hosts did not finish that within its 100 s, and passed when they read again by themselves. The arrays' files were not checked after a drain.

### The hard cases

1. **One disk's window is a count, and takes no notice of the round trip.** It was sized for 300 µs. At twice the peak the front end's queue was the longest phase of the
   slowest writes, at 42 of 73 ms. The same will happen on a real network whenever a mirror takes 10 ms, or to a surge of 65,000 writes a second at 0.5 ms. Drafts already get
   more room in proportion to a long round trip, and small writes should too. Nothing was changed here.
2. **Hedges, in a network with a long tail.** The fleet sent 9,000 a second at peak, which is 0.45% of writes. A late mirror was 4.7% of the slowest writes' time. There was no storm.
3. **Under `mixed`, hosts took their own flash for hung.** A write of the ledger was overdue 23 times, in that run and while its disks were being written beforehand, and each host recovered. The slowest small writes
   spent up to 458 ms at a mirror's flash. In the overloaded runs, 36 write sets changed and one live host was taken for silent. The stand-in was short of its core, so a real drive may not show this.
4. **Destage fell from 119,000 operations a second to 50,000** over the three runs, as its writes grew from 13 to 51 kB and filled the arrays' tunnels. The median host's window
   went from 16 to 28 operations, and their latency from 21 to 65 ms. The median host's p99 did not move. So the array's budget was never the limit, and windows at a full budget remain untested.
5. **Every command that may change something is logged at the first hosts of the config.** That includes `host trace`, so tracing 240 hosts at once would give those few hosts
   240 TLS handshakes each. The traces here called the admin API directly.

These were looked for, and were not hard:

- **etcd** took 108 proposals and 450 keys a second at peak, on half a core of each member. The most was 540 proposals. No leader changed and no lease lapsed in the run of the table.
  Creating and attaching all the disks took about 70 s.
- **Partners' fan-in.** The median host had 50 connections from peers, and the most was 100. The hosts that received most were not the last: the rank correlation was −0.51.
- **Long steps on the shard.** The turn before a write was 0.7% of its time. It reached 7 ms for the slowest writes of one host. On the last hosts the data thread had no core for 21% of such writes' time.

### Beside six hosts

The same command on six hosts gave a p50 of 4.5 ms and a p99 of 17 ms on the median host, beside round trips of 4.1 and 14 ms. So a typical write took 1.1 times the limit
among six hosts, and 1.2 times among 240. Those machines had another processor (family 25), and a larger share of an array. The phase that grew most was the mirror's flash, from 0.14 to 0.48 ms.
The stand-in waited for its core 42% of the time, against 25%, which is the likely cause: the tunnel had no core of its own. With polling off, the six hosts' round trip fell by 7 to 36%.

The first attempt to kill a host killed only its daemon. Its relay kept the guests' connections, as it is meant to, and the generator waited.

What stands in the way of a true figure is the network. It takes 240 machines with a round trip of about 20 µs, on which `tandem-lab bench site` is the same command.

## Three hosts on one machine

This is the case that can show 200 µs: `mixed` over loopback, with four cores a host and the profile-guided build of cb30f4e3. [The manual](../docs/benchmarks.md#the-goals) has the conditions.

**The limit** is the floor, which does a write's copies, checksums, encryption, hops and flash waits under the same load, and nothing else. As the median of three runs, on the worst host:

| small writes, µs | Tandem | the limit | ratio |
| --- | ---: | ---: | ---: |
| `mixed`, typical | 76 | 67 | 1.1 |
| `mixed`, p99 | 195 | 154 | 1.3 |
| `database`, typical | 78 | 67 | 1.2 |
| `database`, p99 | 234 | 200 | 1.2 |

The phases are from three further runs of 2 s under `tandem host trace`. Tracing costs the shard about a tenth more, which is enough to bring its queue back: those runs' p99 was 602, 314 and 437.
This is the one that took 437. A cell has the mean of all writes, and then the mean of the slowest 1%. With three hosts, the 90% host is the last.

| phase, µs | lightest host | median host | last host |
| --- | ---: | ---: | ---: |
| the data thread's turn before | 4 / 30 | 8 / 49 | 17 / 339 |
| the front end's queue | 4 / 8 | 5 / 21 | 7 / 146 |
| a mirror that did not answer | 0 / 20 | 0 / 6 | 0 / 0 |
| the link to the mirror, with the waits for threads at both ends | 57 / 172 | 60 / 166 | 64 / 301 |
| the mirror's flash | 28 / 103 | 26 / 59 | 23 / 26 |
| the answer | 4 / 9 | 6 / 16 | 7 / 57 |
| **all phases** | **98 / 343** | **103 / 317** | **118 / 869** |

On the median host a write spent 58% of its time on the link, 25% on a drive, and 18% in or waiting for its own shard. That shard polled for 39% of it.

The last host is last because it has more work: 1.5 times the mean, and the disk with the largest surges. During its slowest writes, its shard served small writes and records for 50% of the time, small reads for 32%,
large requests and peers' bulk for 12% and background work for 4%, and polled for 1%. The others' slowest writes waited mostly for their mirror.

**What stands in the way** is one thread's capacity in a surge. A request costs it 10 to 15 µs, depending on what shares the machine, and [no stage has more than a tenth of that](writes-first.md#the-problem).
Beyond that, the floor itself takes 150 to 200 µs here, and a thread that only reads the clock loses 0.3 to 1% of its time in gaps of over 30 µs.

## The same over NBD

These are small writes' p99 in µs under `mixed`, in runs of 5 s on two virtual machines with an AMD EPYC (family 25). The first had 815112e8, and the second 26b2ad6f.

| | the first machine | the second |
| --- | --- | --- |
| profile-guided | 1,269, 3,206, 1,390, 3,648, 1,777, 4,777 | 562, 961, 1,124, 2,641, 2,082 |
| a plain build | 3,016, 4,145, 4,374 | |
| `--set shards=3` | | 1,056, 817 |
| 0.5.0 | 2,577, 2,801, 2,376, 2,236, 1,477, 2,001 | 1,872, 1,679, 2,252 |

On the first machine the three slow runs each came straight after a run of 0.5.0, so the order was suspected. On the second, a run that came first took 2,641 and one that came after 0.5.0 took 2,082, so the order does not explain it.

In one traced run, the slowest 1% took 1,569 µs on average. Of that, 690 was the data thread's turn before, and 378 the front end's queue. Meanwhile the thread spent 1,360 µs on small requests and reads, and polled for 7.
So the one shard that four cores now give is full in a surge. That would explain why a slightly slower build or machine moves the tail so much, and why three shards did better. Large writes' p99 was 19 to 21 ms with three shards, and 6 to 9 with one.
