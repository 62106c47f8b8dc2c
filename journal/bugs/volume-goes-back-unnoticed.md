# A volume that goes back by little, or under its sessions, is not noticed

**It is narrowed.** [Two cases are left](#what-is-left-and-why).

## How it showed

A script put a volume back under an attached disk, once to a moment after its last stamp, and once without breaking a session. Each time the guest reads older data.

The documents admitted it at eb67427 ([X3 and X4](../exceptions.md)); who first found it was not recorded.

## Cause

A stamp followed writes by up to `stamp_interval`, and was read only at a login and before the next stamp.

## The first attempt

A scratch build answered a write-through only once a stamp for it was in etcd, and read the superblock after each read of the array. The script then no longer showed its bug. These are the medians of one request at a time
over NBD, in three runs each, with the test array on a busy machine.

| | as it is | with the attempt |
| --- | --- | --- |
| a miss | 4.7 to 5.0 ms | 9.4 to 10.0 ms |
| a write-through | 4.5 to 4.7 ms | 30 to 32 ms |
| a write-through while etcd is down | answered | not answered in 15 s |
| a read after a snapshot's data is back, and before its superblock is | older data | older data |

It was not kept, for the last two rows. Its third part, a stamp before any record is freed, had [already missed the storms' goals](../volume-rollback.md#what-it-costs).

That attempt ended in an argument that no stamp can do: something off the volume must record each write-through before it is answered, and neither a mirror nor etcd may be
needed for that. It overlooked the owner's own ledger, which is enough unless the owner is lost too. It also treated destage like a write-through, although the log still has that data.

## Fix

| rule | what it does |
| --- | --- |
| `StampBeforeWatermark` | The watermark passes only what a stamp covers, so a takeover replays the rest. |
| `RepeatUnstampedDestage` | When a session breaks, what was destaged since the last stamp is dirty again. A stamp, a write or a miss that spans the break counts for nothing. |
| `HandOverOnlyStamped` | A migration's source does the same when a destination begins to follow it, and from then on stamps before it calls anything clean. |
| `StampBeforeMiss` | A miss waits for a read of the superblock that is at most a second older. |
| `CountBeforeAnswering` | After a write-through or a frame of the journal, the owner raises a counter on the volume, then in its ledger, and then answers. If the session breaks in between, the write is made again. |
| `AskLastOwnerForCounter` | A new claim asks the last owner for its counter. An epoch that closes or is handed over, and a disk that stops, leave it in the entry. |

| choice | instead of | why |
| --- | --- | --- |
| Repeat what no stamp covers | starting again from the watermark | One sweep of a large log takes hours, and the watermark stands still meanwhile. Each broken session would have undone all of it. The list of unstamped writes has about 4,096 ranges at most. |
| Mark data clean at the flush, and dirty again at a break | keeping it dirty until the stamp | Every sweep would walk past all that waits for a stamp, and the dirty bytes would fall in steps of 10 s. Not built. |
| The counter is a stamp | a series of its own | Any later stamp then vouches for it. So a resize need not carry it over. |
| The counter comes before the invalidation record | one raise for both | With the record committed and the write lost, the older record would be gone too. An overwrite without mirrors pays for two raises. |
| Three refusals, and then the disk goes on with an alert | one refusal | A passing error let the watermark go on without a stamp. |

### When to stamp

The debt storm (`tandem-lab sim --storm debt --hosts 6`) has 60 MB of flash a host, so it magnifies each stamp. Its goal is at most 1.25 times the fewest operations to drain.
These are single runs of seed 1, which are exact.

| a sweep is stamped at once | operations to drain | writes a second when full | outcome |
| --- | --- | --- | --- |
| never: the watermark does not wait | 1.16 | 1,721 | before |
| from 55% full, if that frees a 16th of the disk's share | 1.29 | 1,340 | missed |
| the same with an 8th, or 64 writes | 1.32 | 1,395 | missed |
| from 80% full, with eight sets of thresholds | 1.32 to 1.42 | 1,126 to 1,566 | missed, and six of them stalled a disk for over a second |
| from 80%, if a 20th of the host's flash waits and the disk has more of that than the mean; sweeps ignore what waits | 1.20 | 1,367 | three tests of the throttle failed, since space came back in lumps |
| the same with a 100th | 1.19 | 1,338 | two of them failed |
| **the same with a 50th, and from 55% for any sweep of 64 writes** | 1.20 | 1,335 | all goals and tests met |

The wrong guess was that the stamps themselves cost the operations, and stamping less made it worse. Flash that waited for a stamp still counted as short, so sweeps stayed
short and merged less. They now leave that part out. No threshold brought back the rate of a full cache in this storm, and the cause of that loss was not found.

Two more things showed. The storms stretch `stamp_interval` to hours, and a host goes on believing that the array is busy once it has stopped writing. So a disk that had destaged everything kept its
log. It now gets its stamp after 10 quiet seconds, whatever the interval. And a drain's stamp now comes before its watermark, so the superblock no longer showed a drained disk as drained.
A drain ends with a second stamp for that.

### When to read it

| first try | what went wrong | now |
| --- | --- | --- |
| Send the stamp's read beside every miss that needs one. | Ten cold disks sent theirs together, outside the host's window, and a neighbour's slowest miss took 12.6 ms against a limit of 9.7. | A miss that has a permit reads the stamp first, on that permit. A miss beside such a read is no sample of the array's latency. |
| Wait until the last read is too old. | The neighbour then waited for the slower of two reads, 10.4 ms. | A disk that misses seldom reads the stamp again 100 ms early. |
| Leave the window as it was. | Its slowest miss was 9.0 to 10.0 ms over six seeds, so the limit was met by luck. | It is still so. A baseline of 0.7 standard deviations, and not one, was tried and undone: an array with a cache of its own would have seemed to queue. |
| One second, whatever the settings. | The rack storm slows guests and the array a thousandfold, so every miss had a stamp's read, and repair did not end. | It is a tenth of `stamp_interval`, which the storms scale, and at least a second. |

The counter's writes at first needed no permit. A full host with 21 disks on an array of 100 operations a second then kept falling back to write-through. A write-through now pays for them in the
queue, and from 85% full a sweep of 16 writes is stamped at once. That passed on one seed by luck, and failed on four of four after an unrelated change. The queue had been
letting each disk's writes through one at a time, so none shared a raise. Four now go on one permit, and four seeds of four pass.

Four of 1,000 seeds (603002324 was one) then stopped a disk that had just grown. The counter had been raised at the old place after the new superblock had its stamp, for a frame
that was still on its way when a mirror committed its records. A resize now holds the counter from before that stamp.
`a_frame_that_is_counted_during_a_resize_does_not_stop_the_grown_disk` in `lab/sim/tests/changes.rs` fails without that.

## Cost

These are from the simulator, on seed 1. The storms' second figures also include the superblock's writes for new members, which came in the same hours.

| | before | after |
| --- | --- | --- |
| a mirrored write | | unchanged |
| array writes for a lone write-through | 1 | 2, or 3 on a LUN, and one write of the ledger |
| further array writes for 32 write-throughs at once, not on a LUN | 0 | at most 3 |
| array reads for 100 misses in ten seconds | 100 | 112 |
| stamps that end a drain | 1 | 2 |
| burst storm: operations to drain, over the fewest (goal: 1.25) | 1.16 | 1.20 |
| burst storm: guest writes for each array operation | 1.65 | 1.47 |
| burst storm: seconds until the last log is freed | 15 | 24 |
| debt storm: operations to drain, over the fewest (goal: 1.25) | 1.16 | 1.22 |
| debt storm: writes a second for a full host | 1,721 | 1,276 |

Stamps were not counted apart, and nothing was timed on real processes.

## Test

`lab/sim/tests/rules/short_rollbacks.rs` has a story for each rule, which fails without it. Random runs now also put volumes back for good, to any copy that has the same superblock, and every promise must hold.
`a_write_through_that_its_volume_has_lost_stops_the_disk` and `a_miss_notices_a_volume_that_has_gone_back_under_its_session` in `lab/e2e/tests/rollbacks.rs` play the script's two cases on real processes.

## Attack

A script kept four writers busy on real processes, on the test array and on tgt, and read every block back after each random step. The steps were resizes, resizes that were cut short, migrations, forced attaches, crashes, power cuts of all hosts
and the array, the loss of both mirrors, changes of policy, `tandem recover` on an empty etcd, old flash put back, a detach, `disk remove` and `disk add`, and the manual's restore. Over a quarter of the steps put the volume back by up to a few seconds, often
across one of the other steps, and then either put it right or accepted it. No sound disk was stopped, and no block was wrong. Three other things were found.

| found | cause | mend |
| --- | --- | --- |
| A migration was finished while the array was away, and the disk was then forced to a third host. The array came back without the source's last write-through, and the guest read the older data, although every host was alive. | A destination opens its epoch before it logs in, and asked for the source's counter only at that login. The next owner asked the destination, which knew nothing. | The destination asks before its swap, and puts the counter in the entry. It then does not ask at its login, so a handover has as many round trips as before. The test is `a_lost_write_through_from_before_a_handover_also_stops_the_owner_after_next`. |
| An RBD image with room for a stamp lost a write-through unnoticed, although its owner came back with its flash. | The counter is in an object of Tandem's own, and the stamp in the image followed only the slots. | [That stamp follows the counter too](rbd-rollback-goes-unnoticed.md). |
| A drain hardly got on while its sessions kept breaking. | A break undoes all that has no stamp. Destage flushed once a second, and only the first flush of a session was stamped at once. | After a repeat, destage flushes and stamps whenever as many writes lack a stamp as have got one in that session, up to the usual 4,096. That costs up to 13 further stamps. The test is `a_drain_keeps_much_of_each_sessions_work_although_they_keep_breaking`. |

These are single drains of 2,000 scattered writes. Those on tgt went through a proxy on a busy machine, were looked at every 3 s, and compare a release build of 0.3.0 with development builds.

| each session lasts | 0.3.0 | before the mend | after it |
| --- | --- | --- | --- |
| 0.5 s, on tgt | 3 s | 28 s, and 19 s in a second run | 3 s |
| 0.15 s, on tgt | 6 s | a quarter done after 60 s | 31 s |
| 0.7 s, in the simulator | | not done after 50,000 writes | 3,942 writes |

| suspected | outcome |
| --- | --- |
| A write-through took its round after the array's answer, so a break in between might go unnoticed. | It could not: the answer is believed only in the same poll, and only if its connection is still the present one. The round is now taken before the write all the same, so that this does not rest on another module. |
| On a full pool, a crash in the middle of a write-through might hold up reads of that range. | It did not on tgt, which reports a full pool as a medium error: the write is logged, as in 0.3.0. An array that says "out of space" was not tried. |

## What is left, and why

**A volume loses a write-through from after its last stamp, and the owner does not answer the next one within 50 ms.** Only that owner's ledger knew of the write. In one run the volume goes back to just before it, and in another it was
never sent. The next owner finds the same volume in both, and in the second it must serve it. Another witness would be a mirror or etcd, but a write goes through just when no mirror takes it, and disks are promised to go on while
etcd is away. An owner that restarts with its flash does notice. The test is `still_open_a_recent_write_through_is_lost_unnoticed_together_with_its_owner`.

**A volume goes back under live sessions.** Misses can be wrong until its stamp has gone back, and for a second more. A read of the stamp for each miss would double the array's reads, and still not close it: an array need not put a volume back
at one instant, and while it has restored a block and not yet the superblock, every stamp is in order. If the copy is from after the last stamp, no stamp goes back at all, and what was written since can be lost. Only a checksum of each
block, kept off the volume, could show those. The test is `still_open_a_miss_is_wrong_for_a_second_after_a_rollback_under_its_session`.

A sector that the array refuses to write or cannot read is no evidence either. The first raises `TandemStampsRefused`. The counter is written only once the upgrade to format 2 is committed.

## A roll-back in mid-resize

Seed 640086822, at 0979a5b8 and ab6db645, broke `LatestRead` on a simulated RBD image. The image went back by 80 ms, to before a resize had zeroed the new space. The entry already had the new size, and no stamp had been written since the zeros.
The guest then read what had lain past its disk. etcd was restored in the same run, but that is not needed.

The cause is that no log has a resize's zeros, and nothing treated them as writes that need a stamp. Stories that put the volume back by 4 ms at each moment of a resize showed the same wrong answer in four places.

| what went back | what the guest read |
| --- | --- |
| the zeros of an RBD image's new space | what had lain past its disk |
| the zeros of a LUN's new space, before the journal moved | the same |
| the zeros over the journal's old place, before the next epoch opened | the old journal |
| the zeros over the start of a journal that had only become shorter | the same |

The first idea was one stamp after the zeros and before the entry grows. That is not enough. A request that met a broken session was repeated alone, so the stamp would have vouched for earlier zeros that were gone. It also
leaves out the zeros that the takeover writes.

The rule is `StampZeros`. Zeros count only once a stamp has followed them in the same session, and are otherwise written again. The swap that grows the entry records that stamp, and so does the swap that opens the next epoch.
New space is zeroed in batches that double from 1 GiB, so a TiB costs 11 stamps, and a break undoes half of a session's work at most. Where the journal moves, the guest waits for one more read and two more writes of the superblock.
Zeroing the new space again in the takeover would need no stamp before the switch, but the guest would wait for all of it. That was not built. As elsewhere, a stamp that the array refuses three times is not waited for.

The four stories are in `lab/sim/tests/rules/short_rollbacks.rs`, and each breaks `LatestRead` without the rule.

### Attack

On real processes, a LUN of tgt had junk past its journal. It was copied at a random moment of a resize, and put back 3 to 500 ms later under a restart of tgt. In three tries of ten the owner was killed too.
Before the fix, the guest read wrong bytes in its new space after 3 of 124 tries. With it there were none in 110: the disk stopped 45 times, and went on 65 times. Growth of over 1 GiB and RBD were not tried.

A first version of that test took a hang for a bug. An idle disk finds the roll-back only at its next login, so the test had asked for the disk's state too early.
