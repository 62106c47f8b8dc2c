# Earlier runs: fault tests, benchmarks and scale

The first fault tests below were made on 0.2.0 and on the builds around it, before [the audit](audits.md) existed. "The audit" below is [an earlier one](audit.md), by `tandem-lab chaos`.
They say nothing of the present code, whose results are in [testing.md](../docs/testing.md#what-has-been-run-on-this-release). The tests that they name are in [lab/README.md](../lab/README.md).

## On one machine

Real processes on one busy machine, in release builds, with flash in memory unless the table says otherwise. A kill there
is not a power cut: what was written and not synced survives it. From a7cead1 on, random runs had five hosts, four disks, both front ends and
partitions. **None broke a promise.** The audit began at a7cead1, and found the first three bugs below. The code with all
three fixed is 984ae94.

| random runs | commit | minutes | requests checked | faults and moves |
| --- | --- | ---: | ---: | ---: |
| two runs | 984ae94 | 21 + 15 | 11,299,119 | 1,024 |
| with 32M of flash | 984ae94 | 15 | 4,034,672 | 377 |
| with flash on a real disk, sharing its syncs | 984ae94 | 15 | 3,356,463 | 313 |
| one unbroken hour, seed 2911705994 | a7cead1 | 60 | 20,043,847 | 1,768 |
| with 32M of flash, and on a real disk | a7cead1 | 10 + 10 | 5,022,652 | 471 |
| five runs between the fixes | 28b5224, df37af1 | 106 | 35,082,382 | 3,151 |
| earlier runs, some of debug builds | up to a7ffcb7 | 220 | 84,306,387 | 7,768 |

Those runs came before hosts had shards. `tandem-lab chaos` now gives each host one, two or three, by its seed.

At 94654ca, 9 of the simulator's seeds 60,000,000 to 61,999,999 broke a promise, in 1,624,383,725 requests and 41,906,317 faults. None showed a lost write or a wrong read.
The [journal](forgotten-histories.md) has their causes, and those of the others from that time. Each is fixed, or is a stop that the promises allow.

Two defects that are now among the [known issues](../docs/known-issues.md) were each first seen in a scratch build in which etcd and flash are lost several times as often, about once in a million of its seeds.

| after | what happens |
| --- | --- |
| a recovery that every ledger has forgotten, and that the next cannot see on the volume | A host that was named as gone, and still runs, can fence the disk's rightful owner. That stops the disk until the next recovery, and [loses nothing](bugs/fence-token-used-twice.md). |
| a recovery that has forgotten an attachment | Its guest may wait until the disk is attached again at that host. |

At ac65690, **44 of about 680,000 fresh seeds broke a promise**, as did 458 and 617. They replay at that commit. The fixes below have had only a few thousand seeds.

| seeds | cause | state |
| --- | --- | --- |
| 458, 90020109, 90026756, 90066084, 90141690, 90185090, 90231926, 90266994, 90269402, 90285748, 90314615, 90346288, 90347107, 90600890, 90605841, 90626303, 90664213, 90934064, 90941339, 90944068, 90961067, 90983162 | A recovery took the fence of a forgotten recovery for a sign of growth, and stopped the disk as "may have been resized". | Fixed in 8a3f3e6, except for [a disk that has grown before or is on a used volume](resize.md#what-is-left). |
| 90508462 | **An acknowledged write was lost, and reported as lost.** The owner's flash turned to zeros under its daemon while nothing was dirty, and nobody noticed. The next record went into a segment that was still open, and whose first record and label were gone. The mirror's flash was then erased too. The owner's copy was intact, but after a restart a segment that is blank at both ends counts as empty. | [Fixed](bugs/erased-segment-hides-new-write.md): the segment gets its label again. |
| 90616792, 90712244, 90929939 | No ledger had the disk when etcd was emptied, so the recovery left it out. One ledger had rotted, and the others were on flash too slow to take the entry. No acknowledged write was on flash alone. | [Fixed](bugs/recover-omits-disks-of-full-ledger.md): a disk is in a ledger before its first claim, and then in two. |
| 90090767, 90109361, 90388544, 90920224, 90993042 | A disk that no ledger had was added again, and then stopped because "the volume has a later entry". In 90090767 that entry is the one that a resize had put in the new superblock. The simulator's operator reuses the disk's id, which `disk add` does not. | Fixed: [that superblock had the old size](bugs/recovered-disk-has-its-old-size.md). |
| 617, 90409932, 90551658, 90880078 | The run used up its 5,000,000 steps while a disk had no serving owner, and reads of a checkpoint were being retried. | The reads now wait at the owner, and 90551658 and 90880078 pass with that. In 90409932 they were a migration's destination's, which [now back off](bugs/destination-reads-ask-again-and-again.md). |
| 90092906, 90107609, 90127195, 90323222, 90326949, 90544896, 90703883, 90753868, 90782927, 90883173, 90987664 | A fenced client's late write to the old journal landed after a disk on Ceph had grown. The simulator had moved those sectors to other OSDs at the growth. On Ceph the journal has objects of its own. | The model was wrong, and all eleven pass with it mended. |

An attack on the volume operations, on real processes, found no lost write and no wrong export. The defects that it found are fixed.

At f2655e5, a client and checker that share no code with `tandem-lab chaos` recorded 10.6 million requests over both front ends. Meanwhile hosts were killed, paused or cut off 140 times,
restarted cleanly 94 times, and lost or rolled back their flash 28 times, and etcd was lost or restored 6 times. None of the five promises was broken. That check caught each of four rules that were
removed to test it. It had no power loss, iSCSI, Ceph or checkpoints.

At 9e145f7, a second client and checker, which share no code with `tandem-lab chaos`, recorded 5.2 million requests through 1,089 faults on real processes. None of the five
promises was broken. That checker is not in the repository.

At 79ccdc0, with shards and every new kind of fault, **the simulator's seeds 0 to 99,999 passed**: 77,339,932 requests and 1,807,082 faults.
The 230,000 runs just before it had found 14 failures, so fresh seeds may find more.

At 984ae94:

- **All 53 scenarios passed**, with 463,158 requests and 257 faults and moves. They also passed at a7cead1.
- **The simulator's seeds 0 to 99,999 passed**: 80,348,372 requests, 211,306 barriers, 1,829,157 faults and 27 days of virtual
  time. At a7cead1 one had failed, 25579. At 5813d57 seed 8006 had, through a fault in the run's own ending (a154cba).
- **The fuzz target `peer_message` was clean** for 54 minutes on a core, or 444,207 runs of a small cluster. It had found two crashes
  in the hour before, so more may be left. The other six targets were clean for two minutes each from df37af1 on, over
  184 million inputs. With the runs before the fixes, that makes two and a half hours and 521 million inputs.

Few runs reach a takeover with no room for its tail. A scratch build of 28b5224 sent every takeover with a tail that way, and
passed 6,000 seeds and five minutes of random faults, with 1,966,733 requests.

| bug found | by |
| --- | --- |
| With no journal, and too few hosts with room for the last writes, a takeover waited for ever (28b5224). | the simulator; `sim/tests/no_space.rs` |
| A garbled piece of a source's index stopped a migration's destination (df37af1). | fuzzing |
| So did a garbled end of its log (984ae94). | fuzzing |
| A garbled heartbeat overflowed a comparison of fullness, and stopped an owner (046202a). | a review; `sim/tests/garbled.rs` |
| A standby that answered pings but not records let a slowed disk fill its mirror (6aa3334). | a review; `sim/tests/credit/` |
| A peer's request for sectors beyond any disk overflowed an offset, and stopped the holder. So did a ledger's frame with the last serial number. | fuzzing |
| A peer's request for an absurdly long run of records overflowed a length, and stopped the holder. | fuzzing |
| With no journal, writes in flight when the last mirror went waited until a peer came back. | `full-journal` |
| A stale owner that was shut down could close its successor's epoch, and void acknowledged writes. | reading, and the simulator; no scenario hits it (`sim/tests/closing.rs`) |
| A garbled message from a migration's source made the destination panic. | fuzzing |
| In a full fleet, disks swapped full mirrors for nearly full ones until etcd fell behind. | a rack's death among 240 hosts ([scale.md](separate-machines.md#240-hosts-on-separate-machines)) |
| A source did not bound the reads that a migration's destination kept asking for again. | [checking the changed tests](audit.md) |
| A summary with a right checksum could give the index a range out of bounds. | fuzzing |
| `inspect` ran out of memory on a superblock that claimed more flash than there was. | fuzzing |

The [simulator](simulator.md#bugs-found-in-the-protocol) found 16 more, and [a reading](review.md) of the protocol 10.
None of those lost an acknowledged write or gave a wrong read.

## On separate machines

Nine virtual machines: four hosts, the test array, three etcd members, and one that kept the histories. Flash, the array's
files and etcd's data were on disks that forgot unsynced writes at a power cut. Nine disks were under load over both front
ends, with TLS; one had three copies, and one was write-through. Each was read back after every restart and takeover. At the
end they drained unasked, all power was cut again, and both the array's raw files and the disks were read back.

In each full run, ten minutes long, the power was cut to one host 7 times, to all hosts once, to the array twice, to an etcd member
twice, to all of etcd once, and to everything at once 3 times. One host came back wiped, and one rolled back. There were 3 pauses
and 8 partitions, two of them one-way. The run that was short of space had the first six minutes of that, with 96M of flash and a slow array.

| run | forced attaches | migrations, and those aborted | requests checked | **broken promises** |
| --- | ---: | ---: | ---: | ---: |
| 984ae94 | 84 | 76, 19 | 8,916,147 | **0** |
| df37af1, short of space | 46 | 41, 8 | 1,006,440 | **0** |
| 28b5224 | 79 | 75, 18 | 8,714,002 | **0** |
| a7cead1 | 77 | 110, 26 | 10,221,966 | **0** |

The moves' times were added to the histories, so a request could fail only once a move had begun, and had to once it was done.
Four runs of earlier commits, with 7.0 million requests, were clean too. All of these runs came before hosts had shards.

These machines keep a direct write even without a sync. So two scratch builds of a7cead1 wrote flash through the page
cache, and met the same six cuts of everything at once, under load:

- With the shared sync, all 1,503,529 requests were right.
- **Without it, the loss was caught.** Five disks said `lost` after the first cut, and all nine after the second. After
  `--accept-loss`, 170 of the 288 pieces read back failed `nothing-acknowledged-is-lost`.

No cut here tears a 4 KiB block; torn writes are the simulator's.

Speed there at a7cead1, in three runs of 10 s, on machines whose own speed varies. The network was a tunnel in software, and far
slower than a real one. The floor is a script that sends 4 KiB over TCP, and waits for a direct, synchronous write at the far
end; it is the median of the three peers. The one slow run was not traced.

| p99 | ms | over the floor |
| --- | ---: | ---: |
| floor | 4.1, 4.3, 3.7 | |
| `plain` at 1,000 writes a second | 4.0, 4.9, 3.6 | 1.0, 1.2, 0.9 |
| `peak` at 4,000 | 32.8, 4.3, 4.7 | 7.9, 1.0, 1.3 |

To repeat this, [install](../docs/install.md) on virtual machines and [record and check](../lab/chaos/README.md#on-separate-machines). Cut power with
`echo b >/proc/sysrq-trigger`, partition with nftables, and measure with `tandem-lab bench --uri`. For the scratch builds, make
`choose` in `crates/runtime/src/flash/device` skip `bypass_cache` and use `Syncs::Shared`; then turn the ring's `Fsync` into a `Nop`.

## The check can fail

`chaos/src/check/tests.rs` plants a bad history for every check. Bugs were also planted in a scratch build of a7cead1, one at
a time, by making `rules::holds` deny one rule. They were played through `tandem-lab chaos --binary` with seed 1:

| planted bug | played | a check that failed |
| --- | --- | --- |
| A write is acknowledged without its mirror. | random faults, stopped after 32 s | `nothing-acknowledged-is-lost` |
| That, or a write-through over a dirty block leaves no invalidation record. | `owner-alone-then-destroyed` | `nothing-is-acknowledged-unprotected` |
| A read needs no lease. | `owner-cut-off` | `stale-owner-never-answers` |
| Connections outlive their attachment. | `owner-forced-out-alive` | `stale-owner-never-answers` |
| A write moves ownership with no intent. | `migrate-aborted` | `stale-owner-never-answers` |
| A drain skips blocks that are overwritten meanwhile. | `array-restarted` | `drain-is-a-barrier` |

The same build passed those scenarios with nothing planted. On earlier commits the check also caught an array with no fence,
a slow fill that replaces a newer write, unlocked array writes, and a takeover that adopts whatever it finds.

Seven rules were taken out and *not* missed in the one or two scenarios tried for each: reaching the known commit point and, on
earlier commits, sealing, incarnations, waiting out leases, protecting an adopted tail, voiding past an epoch's end, and freeing
only below the watermark. For those, the evidence is the simulator's (`sim/tests/rules/`).

## The last runs before 0.5.0

| run | commit | result |
| --- | --- | --- |
| `.ci/run`, in a clean clone | 7d3bc6ff | **One of 2,267 tests hung.** Its emulated target has been [changed since](shared-iscsi-sessions.md#one-stalled-lun). |
| [the audit](../lab/audit/README.md), all 54 scenarios, once each | 121829b8, with a draft of logging again | No promise broke in 23,616,492 requests, with 1,907 faults. It was a development build, and promise A14 was not tried. |
| [the simulator](../lab/sim/README.md), on seeds that had never been run | 69df55dd | None of 100,000 seeds broke a promise. |
| `make upgrades`, its tests | 7d3bc6ff | Passed: a dirty cluster of 0.3.0 upgraded under load, went back, and committed. |
| the commands of `make power-cuts` | 4ecd4627 | Passed: 72 scenarios on each kind of drive, and 30 minutes of random faults with 5,286,478 requests. |
| `make ceph`, its faults | 4ecd4627 | Passed: every scenario, and 10 minutes of random faults with 1,856,819 requests. |
| `make ceph`, its timed migrations | 4c7b4f0b | Passed on a quiet machine, with waits of up to 28 ms against a limit of 50. **It fails on an overloaded one.** |
| `make flood` | 11646bb9 | Passed, with 36 fail-overs, no error and no dropped link. |
| the flood with `--link 0.1` and three shards | 4ecd4627 | No request failed, but **one connection dropped,** and a neighbour fell 459 s behind. The machine was overloaded. |
| `make storms` | 549be333 | Passed. [The scale runs](#scale-as-first-measured) has the figures. That was before each read waited for a lease, and a later run [did not finish](audits.md#the-long-runs-before-the-release). |
| `make paths` | 0bef000c | Passed. The longest wait was 4.99 s, against a limit of 10. |
| `make migrations`, QEMU 7.2 | f030b7ce | Passed, with 119 daemons killed or stopped. |
| `make migrations`, QEMU 10.0 | f030b7ce | Passed, with 127. |
| `make restarts`, QEMU 7.2 | ddf2b8a3 | Passed. The longest wait was 1.30 s, against a limit of 3. |
| `make restarts`, QEMU 10.0 | 4c7b4f0b | Passed on a quiet machine, with 0.95 s. **It failed on an overloaded one,** at ddf2b8a3, with 3.07 s. |
| `make packages` | f6d062d4 | Passed, with the roll-back and the upgrade from 0.2. |
| the nine fuzzers, for 300 s each | 09b8bd3b | None crashed. |
| [the scripts of the bugs that were known before the fixes](bugs/README.md#the-scripts-run-again) | 4ecd4627 | Of 103, 92 are fixed, 8 end in a refusal, and **3 are known issues.** One of the 92, on memory, failed when it was run again, probably by noise. |
| [what the fixes cost](cost-of-the-fixes.md), as medians of three runs in turn with the last build before them | 7998ae6c | Small writes' p99 went from 257 to 287 µs at peak, and from 1.0 to 2.6 ms with mixed traffic. A migration's longest wait went from 62 to 74 ms, and `host failover` from 0.82 to 3.82 s. |

## The runs of 0.5.0

Each row gives the latest run, and the commit that it was made on. [The journal](audits.md) has the details and every run before it, the failed ones included.
All were on one virtual machine with 32 cores, while it was busy with other work. Tandem has not run on real flash or in production.
The programs of 0.5.0 are those of ffc2d3bb. They differ from 1072c192 in one line of the hook, and from 4d754a90 in mends to the hook, the commands, RBD and a host's start.

| run | commit | result |
| --- | --- | --- |
| `make test`, its Rust tests | 3304fa37 | All 2,760 passed, and so did the upgrades from 0.3.0 and 0.4.0. One did not run, for lack of zram. |
| [the simulator](../lab/sim/README.md), on 100,000 seeds that had never been run | ffc2d3bb | **Two broke a promise.** So did two of 128,000 on the builds just before. [All four](bugs/four-seeds-fail.md) are open. |
| [the audit](../lab/audit/README.md), all 67 scenarios, once each | 1072c192 | No promise broke in 26,739,619 requests. **The scenario `debt` did not set all of its case up,** there or in a second run. |
| a tester's record of requests, judged by two checkers | ffc2d3bb | No promise broke in 22 rounds with 3,827,813 requests, six of them beside 0.4.0. Such a record cannot judge the promises of the API, libvirt, OpenStack, security or installing. |
| the commands of `make power-cuts` | 4d754a90 | Passed: 80 scenarios on each kind of drive, and 30 minutes of random faults with 8,419,063 requests. |
| `make ceph`, its faults | 1072c192 | Passed: 78 scenarios, and 10 minutes of random faults with 2,094,997 requests. |
| `make ceph`, its timed migrations | ffc2d3bb | **Failed:** the five rounds' longest waits were 34 to 51 ms, against a limit of 50. |
| `make paths`, its test | 7be1045d | Passed. The longest wait was 5.3 s, against a limit of 10. |
| `make migrations`, its test, on QEMU 7.2 | 87dd801d | Passed, with 112 daemons killed or stopped. |
| `make demo` and `make packages`, in a fresh clone | 87dd801d | Passed. |
| `make openstack`, types `vhost` and `nbd` | 4d754a90 | Passed: 27 steps of each scenario, and 74 and 76 of tempest's tests. It skipped 19 and 23. |
| `make openstack`, type `tgt` | b317a4e9 | All 22 steps passed. |
| `make openstack`, type `lio` | b317a4e9 | **One of 22 steps failed,** by [a mistake of the rig's](bugs/rigs-initiator-name-is-invalid.md). With that mended, the step passed at 1072c192. |
| [what the fixes cost](cost-of-the-fixes.md#what-the-fixes-of-050-cost), as medians of three runs in turn with 0.4.0 | c5fb94da | Small writes' p99 at peak was 316 µs before and 239 after, and a migration's longest wait 56 and 57 ms. The noise is larger than either difference. |

`make flood`, `make storms`, `make restarts`, the fuzzers and the migrations on QEMU 10 [last ran on earlier releases](#the-last-runs-before-050).

Power was cut to separate machines only [under 0.2.0](#on-separate-machines), and that has not been repeated on this code. On one machine, `make power-cuts` stands in for it, with drives that lose unsynced writes.

## Earlier benchmarks

Each table is of the build that it names. [The manual](../docs/benchmarks.md) has the current figures.

**The figures on this page are of builds from before 0.3.0's fixes for lost data,** but for [the goals](#the-goals) and the last ones under [On Ceph](#on-ceph). Those fixes have cost some speed, above all with mixed traffic, in a migration, and in a fail-over without `--force`.
[The journal](cost-of-the-fixes.md) has 0.3.0's figures beside those of the last build before them. Where a table below says "met", that is of its own build and of the target at that time.

**Every figure for reads on this page is from before each read had to wait for a round trip** to a mirror, or else to the array. A hit now takes two to three times as long, and without mirrors as long as a miss.
[The journal](bugs/slow-clock-lets-stale-owner-read.md#attack) has what was measured since.

### The goals

**The goal of 200 µs is met in every run of `peak`, and in the median run of `mixed`.** `database` misses it, but its median is within 1.25 times the floor's. A quiet host, two cores and NBD miss their goals, and NBD is no faster than in 0.5.0.
These are three runs of `tandem-lab bench --no-drain --duration 3s`, in turn with 0.5.0 and the floor. The build is `make pgo` at cb30f4e3, and that of 0.5.0 is a plain one.
Three hosts have four cores each and the polled drive, on a virtual machine with 32 cores of an AMD EPYC, whose memory had been touched beforehand. Its hypervisor held cores back for under 0.5 s in each 90 s. No run had an error.

Latencies are small writes' p99 in µs. They vary much between runs: six runs of a plain build shortly before took 229 to 653 under `mixed`.

| options | this build | 0.5.0 | the floor |
| --- | --- | --- | --- |
| `--workload peak` | 174, 145, 183 | 225, 191, 210 | 141, 121, 126 |
| `--rate 167` | 316, 301, 207 | 462, 190, 254 | |
| `--workload mixed` | 177, 209, 195 | 554, 1,571, 315 | 148, 162, 154 |
| `--workload database` | 297, 234, 198 | 644, 568, 1,574 | 200, 177, 214 |
| `--workload mixed --cores 2` | 878, 946, 1,055 | 3,195, 2,771, 5,482 | |
| `--workload mixed --front-end nbd` | 4,019, 2,474, 2,563 | 2,981, 2,257, 944 | |
| small reads under `mixed` | 353, 358, 366 | 791, 1,771, 409 | 148, 171, 166 |
| large writes under `mixed` | 5,834, 5,234, 5,073 | 8,600, 8,377, 4,147 | 8,729, 13,917, 9,717 |
| large reads under `mixed` | 6,895, 8,052, 8,303 | 8,793, 7,212, 5,669 | 1,210, 1,094, 4,513 |
| cores that a host burns at `peak` | 2.1 | 3.0 | 4 |
| cores that a host burns at `--rate 167` | 2.1 | 1.1 | |

At 991998fa, `one-disk` wrote 1,795 to 1,874 MB a second, and 0.5.0 wrote 1,995 to 2,243. In the sections below, the floor is an earlier and simpler program that made only 4 KiB writes.

### The main number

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

### With drafts and the bulk thread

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

### Fail-over, repair and migration

**A forced fail-over and repair meet their goals for time and rate. The tail during a repair is at its goal. A migration and a silent mirror miss theirs.**

The times of `host failover` are those of a host that is known to be dead. Without `--force`, the command first [listens for that host](../docs/runbook.md) for a second.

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

The two `full-size` scenarios have made-up flash and links, and no other load ([measuring.md](measuring.md#how-tandem-is-measured)).

### On a block device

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

### Overload and debt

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

### Cold starts and clean restarts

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

### On Ceph

One run of each, on a machine that other work had overloaded threefold, with `plain` over NBD at 1,000 writes a second and 7 disks on each of three hosts. Ceph keeps two copies
in memory. Tandem's images were drained and checked.

| small writes | Tandem on Ceph | bare Ceph |
| --- | --- | --- |
| p50, µs | 120 | 25,604 |
| p99, µs | 2,691 | 182,085 |
| p99 of the generator's own lateness, µs | 8 | 15,996 |

**Do not quote the ratio.** Bare Ceph suffered far more from the other work, and fell behind. [Its earlier run](#020) had a p50 of 2,135 µs and a p99 of 3,708.
[measuring.md](measuring.md#what-it-is-compared-with) has the command.

Ten busy disks on Ceph were migrated at the same moment, five times, with most reads missing. The longest wait of any request in each round was 21 to 35 ms (`make ceph`).
**That was before a switch-over had to write the superblock.** Side by side on an overloaded machine, a build from before that waited 65 to 95 ms, and a later one 134 to 173 ms. On a quiet machine that is 22 to 28 ms. [The journal](bugs/unfenced-handover-forks-history.md#the-cost-on-ceph) has the steps.

### With shards

**On a build before 0.3.0, small writes' p99 at peak was under 200 µs on one machine for `peak` and `database`, but not for `mixed`. On a
slower machine it was over that for all three.** Later builds [miss the goal](#the-goals). No host fell behind at peak. [The journal](shards.md) says what is left.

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

### 0.2.0

**0.2.0 missed the goal.** In six runs on two quiet machines it was 275 to 559 µs over
NBD, and 236 to 449 over vhost-user-blk. That is a little over half of `v0.1.0`'s (e5ae2d4). The floor, a program that makes the
same hops and nothing else, took 173 to 230 and 133 to 183. [The journal](tail.md) says where the time goes.

These results predate the present `mixed` and the present floor. That `mixed` read only what it had just written. With reads all over
the disk, as traced VMs make them, [0.2.0 falls seconds behind](load-generator.md#what-020-does).

[measuring.md](measuring.md#how-tandem-is-measured) gives the method. All results are **scaled**: real processes and rates, with small flash
in memory unless stated. Runs last 2 to 8 s. The machines were 32-core virtual machines on shared AMD EPYC hosts, and differ from
each other by a third. So compare within a table, never between tables.

This version is a7cead1 unless stated. The released code, 984ae94, differs in a takeover that has no room, and in two checks on a migration's messages.

#### The main number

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

#### The goals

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

## Scale, as first measured

Tandem is sized for 240 hosts, 5,000 disks, 3 TB of flash a host, a peak of 2 million writes a second, and an array that
takes 150,000. A cluster can have up to [500 hosts and 50,000 disks](#500-hosts-and-50000-disks-scaled). Each result here is marked:

- **real**: real code on the real clock, at full size;
- **scaled**: real processes, with smaller sizes or rates;
- **simulated**: the production protocol on virtual time, with [a measured cost for each kind of work](../docs/testing.md).

`make storms` repeats the simulated runs and redraws the plots; its output is in [storms/](../docs/storms). `make full-size`
repeats the real ones. Each simulated figure is from one seed. Small versions of the storms run in `make test`.
The files in [storms/](../docs/storms) and the storms' plots are from 549be333. Other figures are from builds before 0.3.0, unless they name a version.

### Summary

| goal | result | | how |
| --- | --- | --- | --- |
| destage uses at most 1.25 times the fewest operations | 1.01 to 1.19 | met | simulated |
| the array is 90% busy while there is debt | 100% in `debt`; 95% after small writes; 82% after a short `mixed` burst | **missed** in the last | simulated |
| full cache: nothing fails, no second without progress | no failure; longest gap 0.8 s | met | simulated |
| full cache: p99 under 1 ms within a fair share | 0.39 ms, on processors that are slowed tenfold | met | simulated |
| 600 GB has two copies within 60 s of a death and a fail-over | 52 s with `--force`; without it, add a second | met | simulated |
| the same within 120 s, if nobody steps in | 72 s | met | simulated |
| a dead rack loses nothing, and repair leaves room | nothing lost; the fullest host goes from 38% to 42% | met | simulated |
| rolling maintenance leaves nothing underprotected | 0 bytes, in 12 switch-offs of 20 hosts | met | simulated |
| the index takes at most 12 bytes a block | 11.0 | met | real |
| the index never pauses for over 1 ms | 17 times in a billion writes, longest 2.8 ms; a control that only reads the clock for as long paused 10 times, longest 2.5 ms | mostly the machine's | real |
| 400 GB dirty serves again within 10 s of a crash | writes after 3.3 s, reads after 5.8 s | met, given three cores | real, on made-up flash |

### How the simulated fleet is scaled

    tandem-lab sim --storm debt|full|week|reprotection|rack|maintenance [--hosts N] [--disks N] [--plot FILE]

Hosts, disks, partners and request sizes are as they really are. There are twelve racks. The busiest hosts write 1.5 times
the mean, and a tenth of the disks make 40% of the writes. Every promise is checked at every step, and at the end all must
drain to a correct array.

| storm | sizes ÷ (`--shrink`) | rates ÷ (`--slow`) | one second of copying or filling stands for |
| --- | --- | --- | --- |
| `debt`, `full`, `week` | 50,000 | 10 | 83 minutes |
| `reprotection`, `rack` | 10,000 | 1,000 | 10 s |
| `maintenance` | 100,000 | 200 | 8 minutes |

- **Sizes** are flash, disks of 300 GB, dirty data, and the log between changes of mirror.
- **Rates** are guests', the array's budget, 25 Gbit/s links (sending only), four cores a host, and 1 GB/s for repair. The array's 4 ms
  grows tenfold, so that hosts need the same windows as at full size. Where rates are slowed more than that, the runs here let reads of journals skip the
  array's queue (`--quick-journals`), because a takeover makes as many at any scale. The storms in `make test` do not.
- **The protocol's own times do not scale**: heartbeats, leases, noticing a death, `hold`. So control loops have far less
  time than they really would, and rates of registry writes are too high.
- **Some sizes cannot.** A ledger has 4 MiB, so a disk gains fewer holders than it would on a real host. Segments are 68 KiB rather than 4 MiB, a disk stays with a mirror for two of them at least, and
  in the two deaths a disk is only twice its dirty data.

Sizes and guests' rates below are converted back to full size, and so is the time in every plot.

### How good the predictions are

`--storm benchmark --hosts 6` plays `tandem-lab bench host-failover --cores 4 --hosts 6 --lost-disks 21`, with sizes and rates both ÷ 4. No cost was taken from that benchmark.

| | data with one copy | protected after |
| --- | ---: | ---: |
| simulated, three seeds | 3.2 to 3.5 GB | 3.25 s (3.25 to 3.65) |
| real processes, one run | 3.2 GB | 3.63 s |

The prediction was made first, and is 10% short. One run is little: a variant of the daemon in which guests' bulk work passed repair's took 4.62 s. The cost of
repair was measured before each copy kept four chunks on their way. Three hosts now move 855 MB a second where they moved 525, so storms that are short of cores err high.

### Debt (simulated)

Each host has two bulk writers, nine disks at their peak, and ten modest ones that ask for half of their share of the
array. The load runs for 40 simulated seconds, which is 56 hours at full size, and then stops. The cache counts as full once the mean host's is at 70%.

Writes slow from 6,400 a second for each host to 1,729. In the second half, no second is over 11% below that.
The fullest host peaks at 88.2%, a little short of where writes go through to the array. Modest disks
notice nothing, and read p99 is 1.2 times the array's own latency. Those figures and the plot are from 0.3.0. This version has run only on smaller fleets, where reads queue more. These are three seeds on six hosts:

| | writes a second for a host | fullest host | a modest disk's longest write | read p99, in array latencies |
| --- | --- | --- | --- | --- |
| 0.3.0 | 1,721 to 1,747 | 87.5% | 0.66 ms | 1.52 to 1.59 |
| this version | 1,554 to 1,565 | 87.2% | 0.65 ms | 1.48 to 1.51 |

Writes are a tenth fewer here. At this scale stamps take far more of the array than at full size, and destage leaves the array's reads to the guests.
With flash held full by small writes alone (`--storm full --hosts 4 --shrink 10000 --hours 100 --workload plain`), an operation carries 4.4 to 4.6 writes, or 2.9 without aiming and logging again.
[journal/credit.md](credit.md) has the schemes that failed, what guests see as slowing
begins, and how a host comes back from 90%.

#### How long the peak can last

Four hosts at real rates, with sizes ÷ 5,000, run at peak until 400 GB is dirty and then drain.

| workload | guest writes for each array operation | over the fewest possible | array busy | peak lasts until writers are slowed |
| --- | --- | --- | --- | --- |
| `plain` | 2.12 | 1.15 | 95% | 7 hours |
| `peak` | 1.64 | 1.19 | 95% | 7 hours |
| `mixed`, with few reads | 1.42 | 1.01 | **82%** | 1.5 hours |

The last column extends the rate at which flash filled to 70%. Slowing starts at 80%, so it is an eighth short.
The `full` storm fills the flash, and lasts 8.8 hours with `plain` and sizes ÷ 10,000. [`tandem sizing`](../docs/sizing.md) says 8.9.
No workload here closes the gap of 13 to 1: the peak is a burst.
The saving comes from neighbours within 64 KiB, so it is smaller on larger disks.

The array is idle for the first second of each run, which is `hold`. That is an eighth of the `mixed` run. With a `hold`
of 100 ms the same run keeps it 96% busy.

### A death (simulated)

A host of average load dies at peak, and `tandem host failover --force` is run at once. Its disks have new owners after 1.1 s, and their guests go on.
Without `--force` the command first listens for the dead host for a second. That wait is not simulated, so add it to each time for a fail-over here.

The time at full size is the wait for new owners, plus ten times every interval in which anything was copied. That errs high, because the protocol's own
pauses are multiplied too.

The death leaves 687 GB, which takes 59 s, or **52 s for 600 GB**. Its last copy is on 32 hosts, and the one with the most, 32 GB, sets the time. The busiest
host's cores are 78% in use meanwhile. If nobody steps in, caretakers have the disks after 5.4 s, and 600 GB takes 72 s. In a fleet of 28 hosts, where
fewer share the work, it takes 64 s even with a fail-over.

Each owner spreads its log evenly over its partners ([journal/repair.md](repair.md)). With 12 of them instead of the default of 24,
repair takes 105 s if nobody steps in, and with 8, 112 s.

### A rack (simulated)

Twenty hosts die at once, and leave 16.8 TB with one copy. Nobody steps in.

Every disk has an owner after 5.8 s, and two copies after 304 s at full size. No guest on a surviving host gets an error.
On 48 hosts with 850 GB written on each, at rates ÷ 1,000, the fullest goes from 72% to 75%, and repair takes 663 s.
[journal/storm-costs.md](storm-costs.md) says what had made both slower.

Repair stops using a host only at 95%, so a fleet that is already throttled can be pushed past 90%, where writes go through to
the array: an early run on 24 hosts went from 80% to 91%.

### Maintenance (simulated)

A rack at a time, every host is evacuated ten disks at a time, switched off and brought back, with 400 GB dirty
throughout. In every second rack one host is cut from its peers and etcd in mid-migration, and its guests run on.

The plot's peaks are data whose second copy is on a host that is being evacuated, and so no longer counts. Nothing was underprotected at a switch-off.

There were 5,417 moves. Stale guests had 89,626 requests refused, and none accepted. Before each switch-off every flash was
read from outside, and each committed record had two copies without that rack.

**Hosts over 55% full [free their spare copies](../docs/architecture.md).** After a round of maintenance with destage held back, six real hosts needed 0.99 times the flash that they began with, where 0.5.0 needed 1.4 to 1.5 times.
On 12 simulated hosts the fullest reaches 72%, where the same guests without maintenance reach 68%. With 750 GB dirty it reaches 79%. Those runs divide sizes by 25,000 and rates by 50 (`--shrink 25000 --slow 50`).
At the storm's default scale, which is four times as coarse, the flash fills to between 91% and 100%, and disks write through. A host there has 441 segments for some 200 disks, and three array operations a second. The run on 240 hosts above is from before copies were freed.

### The index and a restart (real)

These ran on one busy 32-core virtual machine.

An index of 732 million random blocks, on 21 disks, takes 8.6 bytes a block by its own count and 11.0 by the process's
peak RAM: 8.1 GB for 3 TB. A write costs 2.4 µs at that size. Of 31 million groups of 32 writes, 38 took over 1 ms of CPU
time, and the longest 10 ms. The index itself never copies more than 32 KiB, so the allocator, page faults and the
hypervisor are suspects, but the cause is not known.

With 100 million dirty records, a fail-over serves a write and a read of a dirty block on all 21 disks in about 1 s, after that same wait unless it is forced. A restart takes about 4 s, most of it to look at
715,000 segments. The hosts are the production protocol, and their flash is made up: summaries in RAM that answer in 20 µs, at 3 GB/s at most
([benchmarks.md](earlier-runs.md#fail-over-repair-and-migration)).
The records are aligned 4 KiB writes. Misaligned ones load more slowly, and
were not measured ([journal/index-load.md](index-load.md)).

### 500 hosts and 50,000 disks (scaled)

This is one run of 0.4 on 57 virtual machines of eight cores. Ten hosts shared each of 50, with 640 MiB of flash, one shard, no polling and 100 disks a host, in 25 racks.
Each of etcd's three members had a machine, with the bundle's settings. The round trip was about 2 ms. Each host's guests made about 20 writes and 20 reads a second over NBD, and checked every read.
So it tests the cluster's control and its promises, and not its speed.

| step | result |
| --- | --- |
| adding and attaching 50,000 disks | about 260 a second |
| etcd under steady load | 1.1 to 1.7 writes and 3.8 keys a second for each host; 152,000 watches; about 1.3 cores, up to 2 GiB of RAM and 0.7 GiB of data for each member |
| `status` | 1.7 to 3.4 s, and up to 6.4 s while the fleet was starting |
| `disk show`, `disk create` and `disk remove` | 0.06, 0.08 and 0.45 s; the last two took 1 s while a rack was down |
| a rack of 20 hosts is cut off, and its flash is erased | `host failover` took 2.3 to 3.9 s for each host's 100 disks, and 14 s for the rack, four at a time |
| all hosts and etcd lose power, and start together | half of the disks served after about 35 s, and all after 56 s |
| 1.9 million acknowledged writes | none lost, no wrong read, no error from a running host, and no write over 0.25 s |

The machines kept direct writes through the power cut, so it does not test that flash is synced. [The fault tests](../docs/testing.md) do.
To repeat this, give each host its own ports, flash and `socket_dir` in one config, and [record and check](../docs/testing.md) the guests' requests.

### What a host asks of etcd (scaled)

These are single runs of a debug build of 0.6, with four or six hosts and one member of etcd on four busy cores. The figures are writes of etcd's log.

| case | writes |
| --- | --- |
| 50 lightly written disks, for each host and second | 0.6 to 1.1 |
| 50 disks that write through, for each host and second | 1.7 |
| 50 disks in debt on 256 MiB of flash, for each host and second | 8.7 |
| an opening after all hosts were killed, with the next 15 s | 0.56 with 100 disks a host, and 1.03 with 50 |
| a fail-over, for each disk | 1.8 |

The figure in debt comes from the small flash, of which every sweep frees a thousandth. With etcd held to a tenth of a core, 600 disks served 23 s after such a restart, and no lease lapsed.

### What limits a larger cluster

This is reasoning from the runs above. Beyond 500 hosts, use several clusters.

1. **The array**, unless it grows with the fleet. At 240 hosts it is already 13 times short at peak.
2. **etcd.** It took at most about 6,000 keys a second here, and opening a disk writes several. So the time to recover from a power cut grows with the number of disks.
3. **Word of the fleet.** Every host reads every other's record and hears of its start and death, so a cold start grows with the square of the fleet. For 500 new hosts etcd sent about 130 MiB.
4. **Hosts that share data.** Repair time does not grow with the fleet, but deaths do. The chance that a second one hits a partner during a repair grows in proportion.

A host's own work depends on its disks and its 24 partners, and not on the fleet. `status` reads every disk's entry, and `disk remove` tells every host.
