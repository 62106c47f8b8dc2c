# Fault tests before the audit

These runs were made on 0.2.0 and on the builds around it, before [the audit](audits.md) existed. "The audit" below is [an earlier one](audit.md), by `tandem-lab chaos`.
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

Two defects that are now among the [known issues](../README.md#known-issues) were each first seen in a scratch build in which etcd and flash are lost several times as often, about once in a million of its seeds.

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
| `make storms` | 549be333 | Passed. [scale.md](../docs/scale.md) has the figures. That was before each read waited for a lease, and a later run [did not finish](audits.md#the-long-runs-before-the-release). |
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
