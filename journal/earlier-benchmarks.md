# Benchmarks of earlier builds

These figures were taken from 0.1.0 up to the middle of the work on 0.4.0. [docs/benchmarks.md](../docs/benchmarks.md) has the present ones.

**The figures on this page are of builds from before 0.3.0's fixes for lost data,** but for [the goals](#the-goals) and the last ones under [On Ceph](#on-ceph). Those fixes have cost some speed, above all with mixed traffic, in a migration, and in a fail-over without `--force`.
[The journal](cost-of-the-fixes.md) has this release's figures beside those of the last build before them.

**Every figure for reads on this page is from before each read had to wait for a round trip** to a mirror, or else to the array. A hit now takes two to three times as long, and without mirrors as long as a miss.
[The journal](bugs/slow-clock-lets-stale-owner-read.md#attack) has what was measured since.

## The goals

**Every goal is missed.** These are three runs of `tandem-lab bench-goals -- --no-drain --duration 2500ms` at 32e3ea19,
on the polled drive with default settings. The machine is virtual, with 32 cores of an AMD EPYC. Its hypervisor held cores back during the first run.
Latencies are small writes' p99 in µs. The floor took 174, 126 and 102, and 151, 117 and 118 at the quiet rate.

| goal | the three runs | median | limit |
| --- | --- | ---: | ---: |
| `peak` | 246, 439, 210 | 246 | 200 |
| `quiet` | 1,044, 225, 281 | 281 | 200 |
| `mixed` | 6,208, 393, 460 | 460 | 252 |
| `database` | 3,000, 1,598, 1,023 | 1,598 | 252 |
| `mixed-migrating` | 134,416, 402, 686 | 686 | 252 |
| `database-migrating` | 1,712, 535, 412 | 535 | 252 |
| `two-cores` | 3,080, 5,124, 4,122 | 4,122 | 378 |
| `mixed-nbd` | 6,911, 1,880, 2,012 | 2,012 | 378 |
| `twice-peak` | 801,838, 9,606, 6,346 | 9,606 | 1,000 |
| `plain-nbd`, where QEMU's mirror took 746, 864 and 774 | 259, 215, 308 | 259 | 155 |
| `peak-cores`, in cores | 2.99, 3.14, 2.96 | 2.99 | 1.25 |
| `mixed-cores`, in cores | 3.44, 3.80, 3.81 | 3.80 | 2 |
| `max-rate`, in thousands of writes a second | 185, 193, 214 | 193 | at least 500 |
| `mib`, in µs of processor time | 3,927, 3,809, 3,764 | 3,809 | 1,220 |

0.3.0 cannot use the polled drive, so it was compared on mapped flash, in turn with those runs:

| `tandem-lab bench --workload` | 0.3.0 | 32e3ea19 |
| --- | --- | --- |
| `peak` | 230, 243, 235 | 178, 243, 205 |
| `mixed` | 3,345, 2,766, 1,190 | 991, 956, 372 |

## The main number

**Under `mixed`, small writes' p99 is a fifth of 67d9429's, and under `database` a quarter. The goal of 200 µs is still missed on this machine for every workload.**
[The journal](surges.md) has the designs that were compared.

These are d2b2171's small writes in µs on the worst of three hosts, as the median (and the worst) of five runs in turn. Hosts have four cores and use vhost-user-blk. The machine is a slow
virtual one with 32 cores. Runs lasted 3 s with no final drain, and none had an error. Flash is a file that is mapped into memory, while the floor uses `pwrite` and
[real drives use io_uring](#on-a-block-device).

| | d2b2171, p50 | p99 | 67d9429, p50 | p99 | floor, p50 | p99 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `peak` | 92 (95) | **247 (323)** | 84 (92) | 230 (252) | 56 (74) | 135 (182) |
| `mixed` | 101 (105) | **348 (436)** | 132 (148) | 1,868 (3,342) | 53 (61) | 138 (169) |
| `database` | 127 (134) | **1,266 (4,845)** | 116 (130) | 5,536 (6,171) | 57 (58) | 133 (185) |
| small reads under `mixed`, before they waited for a round trip | | 253 (337) | | 2,253 (3,265) | | |
| large writes under `mixed` | | 5,806 (8,088) | | 34,828 (63,871) | | |

The next rows are of three runs on the same machine, with nothing run beside them for comparison. No host fell behind. **Two cores and NBD are slower here than c01e28c was on another
machine** (see the next section), and the cause is not known. It is not precedence on two cores: in nine runs in turn with two hosts, they took 2,755 with it and 7,072 with the turn as it was before.

| `mixed` | p50 | p99 |
| --- | ---: | ---: |
| with no `cores` setting | 105 (126) | 351 (2,168) |
| beside 300 MB/s of bulk | 125 (143) | 612 (1,388) |
| the bulk writer's own small writes | | 777 (2,014) |
| over NBD | 170 (186) | 4,578 (6,676) |
| at twice the peak | 148 (188) | 7,696 (10,435) |
| on two cores | 263 (401) | 9,314 (223,422) |

Offered twice its limit, a host did 0.79 of that limit (0.67 in the worse of two runs), with the array 99% busy. The goal is 0.9.

## With drafts and the bulk thread

**Bulk bytes no longer put a host seconds behind, but the goal of 200 µs is missed on this machine for every workload.** On four cores, `peak`, `mixed` and
`database` are no faster than at 67d9429, within the noise. [The journal](drafts.md) says where the time goes.

These are c01e28c's small writes in µs on the worst of three hosts, as the median (and the worst) of runs in turn: five for the first two rows, and three for the
others. Hosts have four cores and use vhost-user-blk unless stated. The machine is virtual, with 32 cores, and was slower than either of the two below: the floor's p50 was
66 to 68, and its p99 151 to 154. Runs lasted 3 s with no final drain, and none had an error. The build had a switch for one limit, which was left at its default.

**Tandem's flash here is a file that is mapped into memory, while the floor uses `pwrite` and real drives use io_uring.**
[Below](#on-a-block-device) are figures on a loop device.

| | c01e28c, p50 | p99 | 67d9429, p50 | p99 |
| --- | ---: | ---: | ---: | ---: |
| `peak` | 111 (116) | **299 (343)** | 113 (119) | 317 (341) |
| `mixed` | 118 (147) | **1,650 (4,109)** | 147 (176) | 1,388 (2,147) |
| `database` | 133 (136) | **5,730 (6,572)** | 117 (127) | 6,475 (6,591) |
| `mixed` beside 300 MB/s of bulk | 139 (157) | **1,367 (1,911)** | 153 (268) | 6,359 (2.6 s) |
| the bulk writer's own small writes | | 1,351 (5,024) | | 14,346 (1.6 s) |
| `mixed` on two cores | 223 (224) | **3,586 (7,846)** | 360 (408) | 1.7 s (2.1 s) |
| `mixed` over NBD | 154 (163) | **3,442 (5,029)** | 171 (218) | 22,238 (31,288) |
| `mixed` with no `cores` setting | 116 (125) | **1,080 (1,741)** | | |
| `mixed` on links of 10 Gbit/s, four runs | 178 (238) | **1,854 (30,446)** | | |

On a quieter machine, whose floor took about 130, a build close to this one took 402 (618) under `mixed`.

| | c01e28c | 67d9429 |
| --- | ---: | ---: |
| large writes' p99 under `mixed`, ms | 7.8 (19.7) | 31.1 (36.2) |
| one disk's large writes, MB/s | 2,017 (1,872) | 560 (559) |
| its large reads | 3,534 (3,502) | 2,522 (2,453) |
| a mirror goes silent beside bulk, six runs: the longest small write, ms | 4.9 (24.9) | |
| small writes' p99 until all is protected, µs | 946 (2,525) | |
| a host dies at peak: its disks are served after, s | 0.92 (0.94) | |
| they are protected after, s | 7.7 (8.0) | |
| the survivors' p99 meanwhile, µs | 620 (644) | |

## Fail-over, repair and migration

**A forced fail-over and repair meet their goals for time and rate. The tail during a repair is at its goal. A migration and a silent mirror miss theirs.**

The times of `host failover` are those of a host that is known to be dead. Without `--force`, the command first [listens for that host](../docs/runbook.md#tandemhostdown) for a second.

Hosts are real processes with four cores and flash in memory, under `mixed` at peak, on virtual machines with 32 cores. Each figure is the median (and the worst) of three runs unless
stated. There was no final drain, and no run had an error. Runs marked * are of f1fc9b0. The others are of 4238489, with a switch that makes it f1fc9b0's in the order of its bulk queue, except that the run with 20 GB
still had [the order that lost](repair.md#on-busy-hosts).

| | measured | goal | |
| --- | ---: | ---: | --- |
| `host-failover`, 2.4 GB dirty: a write and a read are served after, s | 0.91 (0.92) | 1.5 | met |
| all is protected after, s | 3.1 (3.2) | 10 | met |
| each survivor's repair in the best second, MB/s | 855 (815) | 500 | met |
| the survivors' own p99 meanwhile, µs | 397 (436) | 400 | **missed** in one run |
| the same just after the repair | 414 (427) | | |
| six hosts and 21 disks, one run: protected after, s; p99, µs | 3.6; 1,665 | | |
| `--small-records`, one run*: first write and first read, s | 0.93 | | |
| the same with `--dirty 20G`, one run (19.3 GB were dirty) | 0.87 | 1.2 times that; 2 | met |
| `full-size-failover`, 400 GB: first write, s | 0.78 (0.78) | 1.5 | met |
| first read | 1.12 (1.15) | 5 | met |
| `full-size-restart`: first write, s | 3.06 (3.07) | 4 | met |
| first read | 3.87 (3.89) | 5 | met |
| `migration`*: the longest wait of any request, ms | 30 (51) | 10 | **missed** |
| the same before the move | 18 (18) | | |
| the longest small write, ms | 10.9 (23.8) | 10 | **missed** |
| the other disks' p99, µs | 613 (708) | 400 | **missed** |
| the same before the move | 414 (433) | | |
| hits in the first second | 98% (98%) | 90% | met |
| the same under `peak`, two runs*: the longest wait, ms; p99, µs | 8.5, 10.6; 277, 265 | 10; 400 | **missed** once; met |
| `mirror-loss --fault pause`, 20 runs*: the longest write, ms | 24 (67) | 25 | **missed** in nine runs |
| the longest small write, ms | 8.5 (63) | 25 | **missed** in four |
| p99 until all is protected, µs | 2,306 (34,960) | | |

The two `full-size` scenarios have made-up flash and links, and no other load ([benchmarking.md](../docs/benchmarking.md)).

## On a block device

**`peak` is within 1.5 times the floor, and `mixed` misses three times it.** Each host has four cores and a loop device in memory, reached by io_uring and direct I/O. These are small
writes on the worst host in µs, as the median (and the worst) of three runs in turn, from 6bffa53 with switches for what became 033e93c, built without link-time optimisation.
`peak` ran with deferred completions, which 033e93c does not use and which made no difference to `mixed`.

| | p50 | p99 | p99 over the floor's |
| --- | ---: | ---: | ---: |
| `floor-uring` | 252 (276) | 577 (648) | |
| `peak` | 260 (263) | **764 (880)** | 1.3 |
| `peak` at 6bffa53 | 697 (766) | 1,884 (2,015) | 3.3 |
| `mixed` | 490 (511) | **6,160 (8,595)** | 10.7 |
| `mixed` at 6bffa53 | 1,965 (2,096) | 57,439 (510,560) | 100 |
| `mixed` on mapped memory, one run | 143 | 1,104 | |

Given only `mixed`'s own requests, as they come, the device alone takes 2,814 to 2,982 µs at p99. So about half of the miss is its one worker ([the journal](block-device.md)).

## Overload and debt

These are from 816c24c's data path, with four cores a host. There were two runs on mapped memory, and both are listed, and one on a loop device.

| | mapped memory | 67d9429 | a loop device |
| --- | --- | --- | --- |
| `debt`: p99 within a fair share, µs (goal: 400) | 294, 323 | 326, 240 | **717** |
| seconds without progress | 0, 0 | 0, 0 | 0 |
| guest writes for each array operation | 1.16, 1.15 | 1.16, 1.17 | 1.18 |
| one owner, offered 200,000 writes a second, did | **165,124**, 199,264 | | |
| the array was then busy | 100%, 100% | | |
| `overload`: the limit, in writes a second | 281,759, 294,025 | | |
| offered twice that, the share of it that was done | 1.22, 1.35 | | |
| the array was then busy | **0%, 0%** | | |
| `bandwidth`: writes, MB/s | 2,137, 2,028 | 1,546, 1,308 | 2,055 |
| reads, MB/s, before they waited for a round trip | **4,784, 4,756** | 6,918, 5,448 | 2,613 |

`tandem-lab bench flood --no-drain` ran once for its ten minutes, with the changes up to a506e3e, on loop devices and links of 1 Gbit/s. The hosts, the array and the generator shared ten
cores of a busy machine, so each host had one shard. **The neighbour's longest read is just over its goal.**

| | result | goal |
| --- | ---: | ---: |
| errors, wrong sectors in reads, flash given up | 0 | 0 |
| lost connections, and peers taken for down | 0 | 0 |
| memory beyond the index | 346 MiB | 512 |
| the neighbour's reads from when they were due, p50 and p99 | 1.2 and 13 ms | |
| the longest of them | **50.3 ms** | 50 ms for a hit |
| the neighbour's writes, p99 and longest | 0.26 and 0.81 s | |
| the longest request of a guest with 4 MiB in flight, and with 32 MiB | 9 and 48 s | |
| the longest read of a guest that reads cold data or fragments flat out | 28 s | |

Of the neighbour's 124,098 reads 20 were misses, and the benchmark cannot tell whether the longest was one. At 100 Mbit/s connections dropped in that build ([the journal](bugs/slow-link-carries-only-late-replies.md)).

## Cold starts and clean restarts

Each figure is the median (and the worst) of the runs. Flash is mapped memory.

`tandem-lab bench clean-restart --rate 4000`, three runs on a busy machine. The host is stopped for 60 s, and caretakers take its disks. One read in 50 is of a block
that nobody has touched.

| | |
| --- | ---: |
| reads that hit before the stop | 97.9% (97.8%) |
| reads that hit in the first 2.5 s after it | 98.0% (97.9%) |
| the stop itself, with about 0.5 GB cached | 0.54 s (0.54) |
| stale reads, once an older copy of the flash was put back | none |

`tandem-lab bench cold-start --cores 0 --rate 4000`, five runs. **The goal of twice the bare array's p99 is missed here.** This is half of the peak, with the hosts, the
array and the generator sharing ten cores of a busy machine, and it has not been measured on a quiet one. The cold disks still ask for more than the array has.

| | |
| --- | ---: |
| the survivors' own misses, p50 | 4.4 ms (4.5) |
| the same, p99 | 10.6 ms (25.1) |
| the bare array's reads, p99 | 4.4 ms |
| how much of the array's budget destage uses meanwhile, in three of the runs | 99.9% (99.5%) |
| the cold disks' reads a second, in those runs | 1,761 (1,639) |

[journal/cold-start.md](cold-start.md) compares what a miss can fetch, on recorded traces.

## On Ceph

One run of each, on a machine that other work had overloaded threefold, with `plain` over NBD at 1,000 writes a second and 7 disks on each of three hosts. Ceph keeps two copies
in memory. Tandem's images were drained and checked.

| small writes | Tandem on Ceph | bare Ceph |
| --- | --- | --- |
| p50, µs | 120 | 25,604 |
| p99, µs | 2,691 | 182,085 |
| p99 of the generator's own lateness, µs | 8 | 15,996 |

**Do not quote the ratio.** Bare Ceph suffered far more from the other work, and fell behind. [Its earlier run](#020) had a p50 of 2,135 µs and a p99 of 3,708.
[benchmarking.md](../docs/benchmarking.md#what-it-is-compared-with) has the command.

Ten busy disks on Ceph were migrated at the same moment, five times, with most reads missing. The longest wait of any request in each round was 21 to 35 ms (`make ceph`).
**That was before a switch-over had to write the superblock.** Side by side on an overloaded machine, a build from before that waited 65 to 95 ms, and a later one 134 to 173 ms. On a quiet machine that is 22 to 28 ms. [The journal](bugs/unfenced-handover-forks-history.md#the-cost-on-ceph) has the steps.

## With shards

**The goal, a p99 under 200 µs for small writes at peak, is met on one machine for `peak` and `database`, and missed for `mixed`. On a
slower machine it is missed for all three.** No host falls behind at peak any longer. [The journal](shards.md) says what is left.

These are small writes' latencies in µs on the worst of three hosts, over vhost-user-blk, as the median (and the worst) of runs in turn: five for `peak`,
and three for the others. Each host has four cores, except that 0.2.0 (7335679) is not confined. Both machines are virtual, with 32 cores. The final
drain was left out, every read was checked, and no run had an error.

| | this version, p50 | p99 | 0.2.0, p50 | p99 | floor, p99 |
| --- | ---: | ---: | ---: | ---: | ---: |
| *the faster machine, 0059a2b* | | | | | |
| `peak` | 50 (52) | **111 (124)** | 63 (66) | 133 (150) | 86 (114) |
| `database` | 56 (56) | **155 (190)** | 77 (77) | 590 (883) | 75 (76) |
| `mixed` | 67 (67) | **328 (459)** | 152 (175) | 20,098 (34,688) | 113 (130) |
| *the slower machine, 5956beb* | | | | | |
| `peak` | 86 (99) | **236 (278)** | 99 (110) | 270 (413) | 136 (148) |
| `database` | 114 (119) | **4,189 (6,234)** | 179 (189) | 4,585 (5,199) | 135 (135) |
| `mixed` | 128 (145) | **1,030 (1,516)** | 272 (653) | 93,002 (1,430,890) | 133 (135) |

A host polls on three cores where 0.2.0 used two. Small reads' p99 under `mixed` fell from 39 ms to 316 µs on the faster machine. Under `peak` on the slower
one it rose, from 145 to 182 µs.

These were measured on a slower machine at ac50491, before large requests were cut to one step in a turn. Some runs were cut short, so each is listed.

| | this version | 0.2.0 |
| --- | --- | --- |
| `peak`, p99 | 272, 244, 189 | 225, 202 |
| `peak` over NBD, p99 | 683 (969) | |
| `peak` with every other core busy, p99 | 85 ms (90), on a machine that was itself short of cores | |
| `mixed` at twice the peak, p99 | 0.4 s, 2.0 s | |
| `plain`, one owner at 50,000 a second, p99 | 181 (182), with the array 100% busy | 271 (272), with it 42% busy |
| the same at 200,000 | it keeps up; p99 2.8 ms (32) | |
| a host's highest rate on one, two and four cores | 68,314, 66,201; 69,944, 71,959; 207,547 | 93,065, not confined |
| offered twice its limit, the share of that limit | 1.30 (1.05); the limit may be understated | |
| large writes, MB/s | 1,094, 1,354, 1,309 | 542, 814 |

The rest of this page describes 0.2.0, and has not been measured again.

## 0.2.0

**0.2.0 missed the goal.** In six runs on two quiet machines it was 275 to 559 µs over
NBD, and 236 to 449 over vhost-user-blk. That is a little over half of `v0.1.0`'s (e5ae2d4). The floor, a program that makes the
same hops and nothing else, took 173 to 230 and 133 to 183. [The journal](tail.md) says where the time goes.

These results predate the present `mixed` and the present floor. That `mixed` read only what it had just written. With reads all over
the disk, as traced VMs make them, [0.2.0 falls seconds behind](load-generator.md#what-020-does).

[benchmarking.md](../docs/benchmarking.md) gives the method. All results are **scaled**: real processes and rates, with small flash
in memory unless stated. Runs last 2 to 8 s. The machines were 32-core virtual machines on shared AMD EPYC hosts, and differ from
each other by a third. So compare within a table, never between tables.

This version is a7cead1 unless stated. The released code, 984ae94, differs in a takeover that has no room, and in two checks on a migration's messages.

### The main number

p99 of small writes in µs, on the worst of three hosts, in three alternating runs. TLS is on, the cache starts 13% dirty, and the
array is 99 to 100% busy. QEMU and nbdkit have no injected wait and no TLS.

| | this version | `v0.1.0` | floor | QEMU 10 mirror | nbdkit, one copy |
| --- | --- | --- | --- | --- | --- |
| `peak`, NBD | **452, 275, 306** | 719, 627, 571 | 199, 173, 220 | 1,560, 1,471, 1,516 | 183, 220, 207 |
| `peak`, vhost-user-blk | **251, 255, 236** | 356, 488, 669 | 136, 163, 148 | 1,238, 1,350, 1,419 | |
| `plain`, NBD | 249, 290, 276 | 427, 564, 550 | 334, 202, 191 | 999, 1,032, 985 | 205, 221, 205 |
| `plain`, vhost-user-blk | 231, 211, 216 | 347, 370, 300 | 120, 134, 136 | | |
| `mixed`, NBD | 3,311, 1,673, 1,720 | 2 to 3 s: it falls behind | 1,614, 1,620, 1,732 | | |
| `mixed`, vhost-user-blk | 914, 1,497, 1,005 | | 1,637, 1,672, 1,752 | | |
| *on `peak` over NBD:* | | | | | |
| p50 | 113, 105, 103 | 162, 135, 140 | 69, 68, 79 | 469, 461, 469 | 79, 90, 84 |
| p99.9 | 965, 462, 493 | 1,370, 1,464, 887 | 380, 272, 344 | 2,444, 2,113, 2,068 | 286, 436, 303 |
| the generator's lateness, p99 | 21 to 28 | 19 to 21 | 18 to 21 | 33 to 34 | 29 to 36 |
| cores a host | 2.0 | 1.1 | 1.0 | 3.2 | 0.7 |

The released code, on a slower machine:

| | 984ae94 | `v0.1.0` | floor |
| --- | --- | --- | --- |
| `peak`, NBD | **353, 559, 371** | 675, 906, 791 | 214, 230, 227 |
| p50 | 134, 156, 130 | 182, 221, 182 | 78, 88, 82 |
| p99.9 | 561, 1,526, 622 | 1,344, 1,392, 1,267 | 443, 428, 770 |
| `peak`, vhost-user-blk | **303, 449, 259** | 577, 670, 493 | 183, 133, 156 |
| p50 | 117, 122, 102 | 153, 179, 132 | 60, 59, 57 |
| p99.9 | 494, 1,086, 402 | 982, 1,098, 827 | 358, 191, 319 |
| guest writes for each array operation | 2.4 to 2.5 | 2.1 to 2.3 | |
| RAM a host, MB | 144 to 149 | 45 to 52 | 22 to 41 |

Ceph with two copies was run once, on `plain` over NBD at 1,000 writes a second a host. Its p50 and p99 were 2,135 and 3,708 µs, against
Tandem's 88 and 191. The bare array's reads take 4.3 to 4.5 ms, and it takes 1,875 writes a second, as set.

These are the first table's runs. `make bench BASELINE=v0.1.0=/path/to/old/tandem` measures and draws them all again.

| NBD | vhost-user-blk |
| --- | --- |
| ![peak over NBD](plots/peak-nbd.svg) | ![peak over vhost-user-blk](plots/peak-vhost.svg) |
| ![plain over NBD](plots/plain-nbd.svg) | ![plain over vhost-user-blk](plots/plain-vhost.svg) |
| ![mixed over NBD](plots/mixed-nbd.svg) | ![mixed over vhost-user-blk](plots/mixed-vhost.svg) |

### The goals

Each is judged by its worst run. Where there is one figure, there was one run. A blank was not measured.

| goal | this version | `v0.1.0` | |
| --- | --- | --- | --- |
| `peak`: p99 under 200 µs | above | | **missed** |
| `peak`: p99.9 under 1 ms | in 10 of 12 runs; the others 1.1 and 1.5 ms | in 5 of 12 | **missed** |
| `mixed`: small writes' p99 under 200 µs | 0.9 to 3.3 ms, where the floor takes 1.6 to 1.8 | seconds | **missed** |
| `plain`, NBD: a third of QEMU's p99 | 0.25, 0.28, 0.28 | 0.43 to 0.56 | met |
| `plain`, NBD: twice the floor's | 0.75, 1.44, 1.45 | 1.3 to 2.9 | met |
| `plain`, vhost-user-blk: 1.5 times the floor's | 1.93, 1.57, 1.59 | 2.2 to 2.9 | **missed** |
| 100,000 writes a second within 200 µs | one owner holds 200 µs up to 11,800 over NBD, and 16,700 over vhost-user-blk. At 100,000 p99 is 252 ms, and the floor's 681 µs | | **missed** |
| one host's highest rate, five times QEMU's | 98,000 on 2 cores; QEMU, with a process for each disk, 205,000 on 24 | 85,000 on 1 | **missed** |
| 8 hosts at 0.8 of linear from 2 | 0.80; on 984ae94, 0.76 and 0.71. The most on one machine was 494,000 writes a second, of the 2 million aimed at | | **missed** |
| a mirror is killed: no write over 25 ms | 1.6, 1.3, 1.4 ms | 1.7 | met |
| a mirror goes silent: the same | 1.3, 1.1, 1.3 ms | 1.7 | met |
| p99 during the repair under 400 µs | 292 to 375 in those six runs | 612, 658 | met |
| a read from flash, which then waited for no round trip: p99 under 200 µs | 220, 280, 277 | 1,438 to 7,924 | **missed** |
| a miss within 1.25 times the bare array | 1.01 to 1.05 at p50; 1.27, 1.23, 1.22 at p99 | 1.19 to 2.37 at p99 | met at p50, **missed** once at p99 |
| two cores at peak | 2.000 to 2.005 | 1.1 | met, to the rounding |
| under 2% of a core when idle | 0.2% | 0.4% | met |
| three hosts, the array and the load on two cores: nobody starves | all of 6,000 writes a second served, p99 2.5 ms | the same | met |
| flash on a real disk: 1.5 times the floor's p99 | 1.8, 2.1, 2.0 ms against 1.8, 2.4, 1.5, at 2,000 writes a second a host. [Such a disk](real-disk.md) cannot take the floor at peak | | met, at that rate |
| fail-over with 8 GB dirty within 2 s | 0.55 s; a restart, 1.02 s | | met |
| ten disks move at peak, 100 MB dirty: no wait over 50 ms | 4.6, 4.5, 4.5 ms; on 984ae94, 10.8, 5.6, 5.2 | 4.8 | met |
| the same with 16 GB dirty, at most twice the wait | 6.7, 4.8 ms; on 984ae94, 4.8 | | met |
| 90% hits in the destination's first second | 98.8 to 100% | 99.6% | met |
| `debt`: fair-share p99 under 1 ms, progress every second | 284 µs; no error, no second without progress | | met |

A wait of 4.5 ms in a move is about one read from the array, and may hide a smaller difference. With 16 GB dirty, preparing the ten disks
takes 1.7 s instead of 0.05, and small writes' p99 over the run is 0.8 to 1.4 ms instead of 0.3 to 0.5.
