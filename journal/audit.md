# The audit: judging the promises from outside

## The problem

The simulator runs the protocol, but not the daemon around it: sockets, io_uring, TLS, etcd's client, the
command line. Its checkers also look inside the hosts. So a second check was designed from the promises alone,
and is given only what a customer could see. It had to run for an hour in bounded memory, name the promise
that broke, and work when the recorder itself loses power.

## How to judge a history

| option | cost | catches |
| --- | --- | --- |
| One writer for each block, and a table of last versions | a word a sector | lost writes; nothing about overlapping or unanswered ones |
| A general linearizability search (Knossos, Porcupine) | exponential in concurrency; needs the whole history | everything |
| **Unique writes, and Gibbons and Korach's test for each sector** | a few versions a sector, streaming | everything, except among several writes of zeros |

Only the third was built. The first cannot express two guests on one hot block, and the second cannot stream.
A read names the write that it saw, so no search is needed. Zeros are not unique: a read of zeros passes if any
write of zeros fits, and binds later reads only if exactly one does.

Sectors are judged apart because only a sector is atomic. The check is linearizability, which is more than
"the latest acknowledged write": a read is also shown only committed records.

An unanswered write is usually allowed to land at any later time. That would excuse the bug that matters most,
a dead owner's write coming back over a newer one. Here it may land only until its connection breaks or its
attachment moves. The price is that guests never hang up with a write in flight, since a live host may then
rightly carry it out later.

## Power cuts

A recorder sits on the owner's machine, and dies with it. If it lost the record of a write that landed, a later
read would see data from nowhere. Allowing any unknown write from a dead recorder would be a hole in the check,
so each burst waits until its record is safe: one sync or one round trip for up to eight requests.

Widening every request by the clock skew would hide the loss of a write made just after another. So each moment
carries its clock, and the skew counts only between different clocks.

## Making faults bite

- The array is slow (1,000 operations a second), so a sweep is always under way, and every story first waits
  for 2 MiB of dirty data. Flash takes 300 µs, so that kills find writes in flight.
- Load repairs what a fault lost by overwriting it. So a new VM reads the whole disk before it writes, and a guest
  that loses its connection first reads its last 128 writes again.
- A mirror is found by searching flash files for a write's bytes, not by believing `disk show`.
- A paused host's guest has a full queue, so it would send nothing after the takeover. Its queue is deepened then.
- Stories about mirrors end by destroying the owner as soon as it claims to be protected.

## What failed

Planted histories found two holes in the checker before it met a cluster.

- Facts were judged one skew late but requests at once, so a write sent just after its attachment ended was not
  seen as stale.
- A write was forgotten once a later read had passed it by. A paused owner could then acknowledge it, and the
  loss went unseen.

Then 49 of the first 50 scenarios passed at once, which proved little. Taking rules out of the daemon showed why
some were too kind.

- A stale owner with no read lease, or facing an array with no fence, passed: etcd's word of the takeover was already
  in its socket when it woke. It now wakes able to reach only the array.
- The array drained a lost mirror's data before repair mattered. It is now down for those stories.
- A scenario that told a stale owner to exit could not hit the race that it was written for, on any seed tried.
  It was removed, and the simulator tells that story. Races a few milliseconds wide are the simulator's job.

The first fuzz target for records never got past the header: 40 edges in 30 million runs. Inputs are now flips of a true
record, with the checksum put right afterwards (191 edges). For the same reason the peer target garbles true messages
between simulated hosts, and does not invent them.

## Changed fault tests, checked by somebody who wrote none of them

| change | verdict |
| --- | --- |
| f216626, a resubmitted write may take effect twice | The test was right. a747af9 fixes the system, with a story for each half; one exception remains, in `docs/promises.md`. |
| 6a24d50, old data may land over any resubmitted write | Too wide. Now only over a try that landed before its claim ended. |
| 1f115b8, only an attach seen to work must serve by itself | Right. The old check fails 4 seeds in 8,000, each on an attach that never reported success. |
| 1f115b8, a lost disk that already serves need not refuse `attach` | Right, by reading: nothing is opened, and reads of its holes fail. |
| 9e09f31, no disaster after a roll-back, rot or failing flash | Right for the first two, which lose data unseen; `docs/promises.md` now says so. Failing flash is back in (7230a8b). |
| 9e09f31, a harmed host counts for 6 s | Not shown to be needed in 41,000 seeds, 5,000 of them all wipes, roll-backs, restarts and late messages. Back to 1 s (d36c85f). |
| 9228515, array connections break on arrival | Right, with the same odds. With the old breaks put back, a seed fails because requests long since fenced use minutes of budget; the real test array drops those. |
| 1173695, a write that survives a crash is a copy | Right: it counts only bytes that are on the flash. Its lower step limit is stricter. |
| 8d2517e, a flush covers earlier fences | Right, by reading. The test array's fence waits out older I/O and its flush syncs the whole file; iSCSI sends SYNCHRONIZE CACHE for the whole LUN. |
| 34d795a, every host repairs slowly | Right. Both assertions stand, and the limit now binds the hosts that copy. |
| 8773d74, the paused owner's writes wait in a relay | Stricter: they now arrive after the new owner has drained. |
| 5137eda, the test array may answer early | Weakened without cause. The floors are back (1543ed6), and 4 ms measures 4.35. |
| a360f4f and a1f8a26, array down during repair, stale owner hears nothing | Stricter: only the rule under test can now save the data. |
| b8ef55a, a scenario removed | Right: it passed with the bug, and `lab/sim/tests/closing.rs` tells the same story. |
| 3d39ecd and 410dc3e, more chaos stories and a shared wait | Nothing weakened. The history checker has not changed since its first commit. |
| 640ce74, a read that straddles an accepted loss binds no later read | Right, by reading. It covers only reads begun before the loss was accepted, on an attachment that is not the one being served. Foreign data and stale answers still fail, and so do later reads that disagree. |
| 999f9c2, flash with no superblock must hold a record | As strict, by reading: every old assertion stands, and one is added. The old input, with no record, is now refused, so such a host needs an operator; it has nothing to lose. |
| a154cba, a run ends only when no swap that moves a disk is on its way | Right. Seed 8006 was replayed both ways, and the 1,199 seeds around it give the same verdicts and totals. |
| 9d84b56, a message to a host that does not exist is dropped | Too wide: it excused every run. Now only those whose messages are garbled (4c97cc0). |
| 64c310e, the world is not at rest while an abandoned `--finish` may still act | As strict. The wait is bounded, comes before the checks and changes none of them, and a move after it still fails the run. |
| fb9dc67, the garbling tests count what they garble | Stricter: every old assertion stands, and three are added. |
| 79c7ed8, tests that need root fail without it | Stricter: three ways of passing by doing nothing are gone. |
| c5db2b2, the by-hand test watches its daemons | Stricter about daemons that exit, but looser about commands: it repeated `disk create` and `disk attach` after any failure. It now repeats only a command that timed out. |
| 4d3f427, the OpenAPI document is generated | Paths and enums now come from the code, so their tests could go. The test that each body has exactly the documented fields went too, although a schema is derived apart from serde and can be overridden. That test is back, and passes. |
| d25470f, stale guests keep reconnecting | Stricter: the excuse that stopped them from connecting is gone, and the history checker is unchanged. |
| a7d0e2f, the simulator's stale guests reconnect | Stricter. The checker judges a request by the attachment that its guest was given, and not by the host's stamp. |
| 87e6bd4, each attachment has its own addresses | As strict. A client that waits through a restart must now get `EIO` where it got a reset, and must complete a write where it got a greeting. `detach` under load became `--force`, which is the old behaviour, and the refusal has a test of its own. The check that a withdrawal closes connections went with that behaviour; `a_withdrawn_disk_gives_errors_until_its_guests_have_long_gone` holds the new one. |
| 8cd7e22, a twin host | As strict for the old faults. A twin counts as hidden harm, which is right: its flash can be an older copy. |
| 0a3059a, the check of promise 4 (`fallback.rs`) | Looser in one way: it waited for the owner to trust its flash, so an owner on probation was no longer checked. It is now checked before that wait as well as after. The sectors that an isolated owner without flash cannot read are now read once it has its peers again. |
| 0a3059a, `harm.rs` and `random/mod.rs` | As strict for the old faults: every new condition applies only to a new one. A single failure still gets no operator. The simulator retires a running host whose flash is dead, while the real command wants its daemon stopped first; the runbook's steps were played by hand on real processes. |
| 0a3059a, `unreadable_flash.rs` | As strict, by reading. The old assertion looked at the old mechanism (every segment held), and the new one looks at its replacement (the device is not used). The proof is the read-back from that flash alone, which is unchanged. |
| bba6e6f, bad sectors in the simulator | Right for a disk's own sectors: only a read that was in flight, and for which the sector was a right answer, may fail. Too wide for the journal: one failed read of it excused every later failed read of that disk. Now it excuses only those in flight. |
| 4ff33eb, bad sectors under real processes | As strict for the old faults, and a write may still never fail. A read that covers a bad sector stays excused after the sector is healed or overwritten, so only the simulator checks that such reads work again. Random runs now have a 3 s array deadline; the scenarios keep the default unless they ask. |
| af58052, etcd loses data in the simulator | A misled `drain` and a split attachment are excused only until the recovery, and `Moved` is judged more exactly. Two excuses were too wide, and are narrowed: a doubt about one disk let all disks admit a loss, and a token used twice was excused for ever after a restore. One remains: any earlier fault of any host's flash excuses a doubt, so a needless doubt could pass. Seeds 0 to 2,999 had 2,113 recoveries and 44 doubts. |
| 4bc2a38, a second history is excused | Looser, for a case that `docs/promises.md` states. It needs a restore and that very doubt. None of those 44 doubts used it. |
| bd23381, unreadable sectors may leave a disk `lost` | Looser about service, and as strict about data, since no write is forgiven. `docs/promises.md` states the exception. The excuse matches words of the message, and any host's bad sectors. |
| b967ce3, a read in flight at an accepted loss | Right, by reading. Such a read must fit the history before the loss or after it, and later reads must still agree. |
| fb84ef6, a displaced daemon's shutdown | A change to the simulated world, and to no checker. |
| 9698f4f, 17e4cc5 and 302b9ca, more stories and episodes | Additions: no assertion or excuse changed. A hung device is made to fail before its daemon is killed, so a kill during a hang is not played. |
| f3d053f, guests migrate while daemons die | Stricter. The guest reads each sector before it overwrites it, and keeps its buffers for longer. A wait for progress is now bounded for each step, and not for all four together. |
| 0b17564, unfinished requests stay in the ring | Stricter: every old assertion stands, and four tests are added. |
| dd59edf, the relay is in its daemon's namespace | As strict. It excuses only a child of that daemon with the relay's name. |
| 8d83b38, the by-hand test waits for a host | As strict, for a deliberate change: a command is now refused until the cluster is founded. |
| 2421547, three checks restored | Stricter. |
| f807d5c and 843f35c, the benchmark's load and client | As strict for Tandem, by reading the tests and the table of written sectors. The new floor is exempt from the test for no errors, and the test that the floor honours its injected wait went with the old floor. |
| 8aba6d7, `hung-flash` gets twice the flash | An easier workload, chosen after a miss. It is a benchmark and its check of the data is unchanged, and [failed-flash.md](failed-flash.md) keeps the miss: 10.4 and 10.8 s against a goal of 5. The goal is met only with room for the failed host's share. |
| 97c9d0d, `dead-flash` gets more flash | As strict: the dirty data and the checks are the same. |
| 241d01b, shards in the simulator and under real processes | No checker changed. The simulator interleaves shards only between whole steps, and never restarts a host with another number of them. `tandem-lab chaos` uses two or three, the same on every host, and so no longer one. The audit below covers those cases. |
| b967ce3, a read in flight at an accepted loss may fit the history before it | Right, by reading. Such reads all overlap the loss, so they have no order among themselves. Each must still fit one of the two histories, and reads that begin later must still agree. |
| 88f64c3, sixteen seeds for bridging an unreadable gap | Stricter. The old seed is one of them, each must drain without a new login, and nine must bridge where one had to. |
| 3477c77, the simulator's hosts take several events in a turn | Stricter, by reading. The nemesis is baited by batched writes too, each buffer must be aligned, and a batch can be torn like any write. One more random draw makes every seed a different run. |
| 8f492c9, ac18af5 and 1e700e9, tests of admission, shared drives and large messages | As strict: they only add tests. |
| 1525f76, the simulator's wire splits a message into head and data | As strict: every message is still encoded, held to the same limit and decoded. 9897e67, 8483a3a and 0188de7 change no existing test. |
| bd23381, a doubt about unreadable sectors is not a loss | As strict about data: nothing is forgiven unless the run destroyed too many copies. Looser about service: such a disk may now wait for an operator after one failure, and `docs/promises.md` now says so. The excuse is wider than it need be, since a bad sector on any host, at any time in the run, allows it. |
| fb84ef6, a displaced daemon's shutdown does not stop its twin | As strict, by reading. No check changes. |
| 5956beb, random runs have one to three shards | Broader, with the same checkers. A third of seeds no longer have several shards. |
| cc01b77, three excuses are narrowed | Stricter in all three. One journal read error still excuses later reports of `lost`, and a disaster still excuses every disk. |

The check found one bug of its own: a source did not bound the reads that a destination kept asking for again (51553ce).

## A second audit, after shards

Somebody who wrote none of the code wrote another NBD client and checker from the promises, sharing nothing with `tandem-lab chaos`.
It recorded each request, its answer and its times, and judged every sector. Requests were of 512 bytes to 1 MiB, often unaligned or
overlapping, with trims and zeroes, and stale guests kept reconnecting. Clusters had two to four hosts, 4 to 20 disks and 32M to 256M of
flash in memory. Each host drew 1, 2, 3 or 5 shards at every restart. Each run ended with rot in one host's flash, that host's death, an
unasked drain, and a comparison of the array's files.

| builds | clusters | requests | faults | forced attaches | migrations | wrong answers |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 241d01b, b967ce3 (debug), and one from about ac50491 | 32 | 5,835,788 | 1,098 | 341 | 358 | 0 |

The faults were kills, pauses, restarts and partitions; wiped, rolled-back, failing and hung flash; etcd down or deleted; and the array down.

- One cluster stopped, through the audit's own mistake. It wiped one of two hosts, paused the other at once, and demanded a takeover.
  The disks rightly waited and said for whom. Such a takeover must now finish alone only if repair had finished first.
- The checker caught 12 planted histories, a flipped bit and a zeroed sector on the array, and the stale guests of 0.2.0.
- Three random runs of `tandem-lab chaos`, with seeds 11 to 13, passed with 1,576,395 requests and 82 faults and moves.
- This client did not use vhost-user or a SAN, and no power was cut.

The audit was repeated at 79ccdc0, and again at bafba5f, after the last fix: ten more clusters, 3,173,413 requests and 359 faults, with no wrong answer.

## The recovery, stamps and fail-over, read by somebody who wrote none of them

These are the changes to the simulator's checkers and random runs between 67d9429 and b66b0c9, and to one unit test.

| change | verdict |
| --- | --- |
| `ForeignFlash` excuses a doubt | Too wide, and mended. A recovery cannot know that the stranger never had a ledger of ours, so it may name it. But the fault destroys nothing, and it excused every later doubt and forgave that disk's writes. Now it excuses only a doubt that names the stranger, and forgives nothing. |
| `needs_recovery()` covers doubts and missing entries | As strict. No checker asks it. It brings the operator back, whose last run is then checked, and it delays the next destructive fault. |
| The operator runs the real procedure | Stricter. Runs are killed and overlap, each step is checked, and writes are forgiven only for a doubt that the last run reports. As before, the operator adds a forgotten disk under its old id, so that its journal is replayed. The real `disk add` did not do that, which hid a [loss](recovery-doubts.md#a-disk-that-only-its-volume-remembers). The simulated recovery still sees no bad sector in a superblock. |
| The registry ignores a halt from an earlier era | Right. The real registry has the same condition, and the host still stops its own disk. |
| `the_newest_log_wins_over_any_number_of_claims_on_a_restored_entry` | Weaker in its input: four of its five attachments became bare claims, because the latest attachment now wins on purpose. The old input is back as a test of its own, in which the whole log must be the newest. |
| `TakeFrom` and `AttachRestored` in `promises.serves` | Stricter. Each now bounds when an older attachment's writes may land, as an attach does. |
| A disk may say `lost` if its write set lists flash that was written off | Allowed. It takes two destroyed devices, no write is forgiven, and `docs/promises.md` lists the wait. |
| A harm does not heal while the registry needs a recovery | Right. The promises cover `copies - 1` harmed hosts, and a damaged entry cannot show that repair has ended. |
| The operator waits for a late swap, and attends after the recovery that ends a run | Right. Neither happens unless more than one host has failed or a loss was accepted, and each acceptance is checked as before. |
| A full journal takes the place of none, and `check_fallback` skips it | As strict: the same fifth of disks is skipped. `can_do_without` no longer spares them, so the faults are harsher. |
| `about_to_change` in the drain's checker | The same test as before, with a parameter. |
| Stamps: `check_stamp`, `check_alarm` and an accepted restore | New, so stricter. A restore forgives writes, and the disk must then be exactly the snapshot. Losing the registry ends a roll-back, so no seed has both. `recover.rs` now does, and fails if a recovery drops the stamp. |
| Runs have up to 40 moves, where they had 39 | Harsher. |

| seeds | faults of the old kinds at 67d9429 | at 2c48733 | lowest ratio of any kind | faults of new kinds | requests at 67d9429 | at 2c48733 |
| --- | ---: | ---: | --- | ---: | ---: | ---: |
| 0 to 1,999 | 35,610 | 37,001 | 0.90, `RegistryRestored` | 3,796 | 1,657,687 | 1,414,154 |
| 0 to 7,999 | 144,101 | 149,488 | 0.93, `Twin` | 15,914 | 6,247,772 | 5,908,515 |

No old kind has lost its weight in the draw, and the lowest kind differs between the rows, so those ratios look like chance. The fall in requests was not explained.

The scenario `retire` failed whenever its first guest used vhost-user. It killed h1's daemon for good and left its relay, which now keeps the guest waiting for
the next daemon, as it should. The scenario stands for a machine that is gone, so it kills the relay too. The guest's connection then breaks, as it did
before, and no check has changed.

On real processes, with guests that checked every read, these found nothing:

- 3,421 runs of `recover --yes` on a healthy cluster, while 160 disks were made, moved and removed and hosts were killed. None saw damage.
- 56 rounds in which etcd was emptied or restored, or only said to be, with a host restarted or wiped, a migration prepared, and earlier runs killed at random. They had 250,319 requests.
- 15 rounds of `host failover` from a killed, paused or live host, with runs that were killed or concurrent. They had 181,549 requests.
- 126 rounds of two detaches at once, while the owner was killed, stopped or failed over, the array restarted, or etcd was lost with or without the owner's flash. Each left every acknowledged write in place on the volume.

Three things were seen and left. If etcd is lost after a fail-over, a repeated `host failover` no longer lists the disks that had moved. `disk drain` of a clean disk does not
read the stamp. And `--accept-restore` does nothing to a volume that is not behind its stamp, so it keeps the dirty data; `docs/backups.md` says so.

## The relay, damaged flash and overload, read by somebody who wrote none of them

| change | verdict |
| --- | --- |
| 1193350, long migrations run at 4 MiB/s | The limits and the checks are the same, and the lower speed is needed to make a migration last 20 s. But every restart now falls in the first pass, when few pages have been sent, so this run says little about the dirty log. `daemon_lost_in_migration.rs` holds that. The wait of 4.15 s at the old speed remains unexplained. |
| f904fdc, four tests of the relay demand survival | Stricter, except that no test still demanded that the clearing of the markers is logged. That check is back. |
| 7bd9b9f, the test of a wiped socket directory wipes the copies too | As strict: its assertions stand, and the old input has a test of its own. `open-timeout` only lets a client start before its daemon. |
| 31f7ce4 and 3034146, `FaultyFile` has a volatile cache | Stricter, by reading: the old modes behave as before. It never tears a sector, and a write that syncs itself also syncs all earlier ones, which a drive need not do. |
| dbadacb, labels are left out of the write path's tally | Looser: a label before every record would have passed. They are now counted apart. |
| 9d8b4ef, a cheaper pattern in stamped sectors | As strict, by reading. Every bit is still checked, each place has its own key, and two versions differ in every word. |
| 6778228, the simulator's flash has a queue | As strict: by default its depth is unlimited, and an operation starts as it did before. So random runs never use the queue; see below. |
| 6778228, `one_lost_operation_is_noticed_while_others_finish` | As strict, for a deliberate change: the same deadline now runs from when the device has the operation. A queue that does not move has its own test. |
| 897cb78, a full journal takes the place of none | As strict. The chaos scenario and the stories in `closing.rs`, `no_space.rs` and `scarcity.rs` keep their assertions. Those in `lost_registry.rs` spoil the superblock instead, and must still fail without their rules. `check_fallback` skips the same fifth of disks as before, which promise 4 allows. Unwritable journals are a new fault, and fewer hosts are spared. |
| 8c66f3a, a disk may say `lost` while it lists flash that was written off | Allowed. It takes two lost devices, which promise 1 does not cover, the takeover's rule demands the report, and no write is forgiven. It is wider than its reason, because it does not ask how the dead flash came to be listed. Only the story for `ListOnlyTheLiving` checks that. |
| 8c66f3a, `random/harm.rs` | Right. A restored entry cannot show that harm was made good. A second destructive fault now waits for the recovery, so it is rarer only where the promises would not have covered it. |
| 1f8c1e8, `a_host_does_not_take_over_from_flash_that_it_is_still_reading` retires the mirror | As strict. With the wait taken out of `flash_read_or_failed`, it still fails on a read of zeros. |

Random runs are too small to reach the bounds on queues, or to cut a trim. So 11,500 seeds were run once with a flash queue of 1, 2, 8 or any number of
operations, trims cut at 9 extents or one block, and the backlogs and the windows for sending, reading and misses at 8 to 128 KiB. None broke a promise.
