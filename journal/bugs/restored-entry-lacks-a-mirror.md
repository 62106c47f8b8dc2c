# A restored entry lacked the mirror that had the last writes

## How it showed

An owner without the array replaced a mirror that was cut off, and acknowledged a write with the new one. Both went down, and etcd was restored. The old mirror took the disk over without that write, and a guest read old data.
[Three earlier fixes failed](second-history-goes-unreported.md#fix), because none was allowed to cost availability. Four more known issues needed such a second history to begin: one that went unreported after eight notes, a
late skip that was too short, an unseen history, and forty forgotten takeovers.

## Cause

Only etcd had to know of a change of members, and of an opening that the array refused. A takeover believed a restored etcd unless the superblock or a running host happened to know better, and it took an unreadable superblock on trust.

## Fix

Every takeover must meet some evidence of whoever has counted. There are five rules.

| rule | says |
| --- | --- |
| `NameBeforeCounting` | A new member, or the owner's returning flash, counts once the superblock lists it. The write passes destage in the queue if a guest waits for it, and a task of its own waits for it, so drops and watermarks go on. Repair does not wait. |
| `WriteTwoPlaces`, `ReadTwoPlaces` | The superblock's last sector has the entry's version. That and the slots make three places. A write needs two, and so does a claim's first read. |
| `TellEveryWitness`, `HearAWitness` | The hosts that the superblock names are its witnesses. An owner that cannot write there goes on once all of their ledgers have its entry. A takeover must hear one of them. |

They all hold in format 1 too. Nothing is added to the entry or the wire, so a recovery merges nothing new. It only counts its rebuilt entry past the version's sector.

`disk migrate --to` now has the source write the superblock first, and fails if the array refuses, since the destination could not serve.

## Options tried

**A list of confirmed hosts in the entry** was the first prototype. Ledgers could stand in for a refused opening if the write set was exactly that list. In its random stories of split clusters, 149 of 3,000 went wrong without any rule, and none of
10,000 with them. Without a stand-in, a restart on a full pool hung in 20 runs of 20. Witnesses replaced that list, for these reasons, which were found by reading:

- The list is a copy of what the superblock says anyway, and a takeover has to read that.
- It takes one more swap after each change of members, and goes stale under 0.3.0.
- A takeover would have to choose those very hosts, before it knows that its write will be refused.
- A closed and drained entry needs no holder, so a stranger could open a restored one while every confirmed host was down. `every_witness_of_a_refused_opening_is_down` plays that.
- Witnesses can also vouch for a newcomer. So a mirror can restart, or be rotated out, while the array is away or full.

**Witnesses for a detached disk** would let any attach go on with a full pool. But every attach would then need one of the disk's last hosts, perhaps years later. So a detach frees a disk of them, and they stand in only under the attachment that the
superblock has.

**Always writing the version's sector** made a write-through disk write its superblock 22 times a minute, against a limit of 20. A stamp goes to both slots, which are two places already, so the sector is added only when the members have changed. And an entry
that has gained nothing but that stamp is no longer written again.

## Wrong guesses

- *A refused write does not land.* On a full pool it may. A caretaker with no mirror thus left itself as the only witness, and the owner could then count nobody. Before a write that would leave too few witnesses, the present version is now written again as a trial.
- *The owner is a witness like any other.* Then an owner whose flash died while the array was away could not take a second mirror. It is now left out in its own epoch, and a takeover believes only that very run of it.
- *Writes can go through to the array while a newcomer waits.* They then stayed there although the witnesses had answered. They now wait for the newcomer, which costs nothing, since a write-through needs the superblock too.
- *Every write for a newcomer can pass the queue.* After a host's death, hundreds of disks then read their superblocks at once. In the storms that overran the array's deadline, and takeovers took minutes. A disk that still has a mirror now waits its turn.
- *`LeaseBeforeListing` is needless now.* Without it no read is wrong, but a replaced owner changes a restored entry, and the recovery then reports two histories. It stays.

The change of timing also showed that a read could wait a full 2 s for a paused holder, whose earlier replies still came in over a slow link. `a_holder_that_was_slow_and_then_fails…` failed on five seeds of eight with the new rules off.
A read now goes to the next holder after a second, if only that one has answered a recent ping.

## Test

`lab/sim/tests/rules/witnesses.rs` has a story for each rule, and `lab/sim/tests/newcomers.rs` has the faults that must still need no operator. One seed in eight is a split cluster, and a report of two histories no longer forgives any write.
Of 900 such seeds, 17 broke a promise with all five rules off, and 18 with only `NameBeforeCounting` off. None did with any other one off, so those four depend on their stories. With the rules on, none of 4,500 did.
The stories of the older defences call `allow_second_histories`, which takes these five rules away.

## Cost

- A disk that loses a mirror and has no standby waits while the array is away or full. In two racks no disk has a standby. It also waits if it had no mirror when the array went away.
- A takeover waits if every witness is silent, even for a disk at rest. That is at least as many hosts as the disk has copies, and `host retire` ends it.
- On a full pool, a first attach, a forced attach and a migration wait or fail. A restart needs every witness.
- A takeover waits if two of the three places cannot be read, until they are repaired or `--accept-loss` is given.
- Each change of members costs one read and two small writes at the array. A mirrored write costs nothing more.

## What is left

- An owner that runs 0.3.0 keeps none of these rules.
- A volume that is restored together with etcd has no later evidence. A witness still has, if the old superblock names one that was told.
- The witnesses are enough only while one of their ledgers is. If the superblock refused an opening, and the flash of the witness that answers was put back to an older copy, a restored entry can be opened. `tandem recover` then reports it.
- The owner may have listed a newcomer that never counted. A recovery still reports that as two histories, and asks for `--accept-loss` although nothing is lost. [`recovery_reports_a_mirror_that_never_counted`](../../lab/known-issues/recovery_reports_a_mirror_that_never_counted.py) shows that.

## The storms

With these rules the storm of a dead rack never finished its repair, and that of a dead host took 196 s against a goal of 120. Every rotation of a mirror cost a read and two writes at the array. The storms rotate
often and have an array of 15 operations a second, so those reads filled its queue, takeovers missed their deadline of 15 s behind them, and each new login added another read.

| try | a dead rack | a dead host, for 600 GB |
| --- | --- | --- |
| a new standby's write waits its turn | never ends | 196 s before this try |
| witnesses are asked only after 10 s | never ends | not run |
| witnesses are asked first, and the superblock is written only if one fails, has gone or is out of service | 106 s | 108 s |
| 0.3.0 | 21 s | 116 s |

The last is kept. A rotation now reaches the superblock with the next stamp, and until then rests on the ledgers of all the old members. A guest that has no mirror still has the superblock written at once.

The dead rack is slower than under 0.3.0, because 8 of its 35 takeovers miss the array's deadline and log in again. Counting requests showed two causes that these rules did not bring. The queue for
background reads gives up an overdue permit after 50 ms, so it bounds nothing on an array that is seconds behind. And destage's writes wait there for over 15 s, after which every owner logs in at once.

## Attack

**What held,** on real processes. Each of these needed no operator, with two hosts, two racks and three copies, for a write-back and a write-through disk: a killed mirror, the array's restart, a power cut, a clean shutdown of all hosts,
a wiped mirror, a wiped owner, new flash under a disk at rest, an evacuated mirror that is switched off, and a fail-over. So did a disk that went back and forth between 0.3.0 and this release, with a resize and a recovery by 0.3.0 in between.
The scene at the top of this page acknowledges no write that the old mirror lacks. A fail-over on a restored etcd named the silent hosts, and refused once they were back. A full pool was tried only in the simulator.

**What did not hold.**

- *A takeover waited for ever for a witness that had been retired* (seed 614000027 at 964fbd32, one of 1,500). The superblock named a flash that had since been replaced, and etcd had lost its record of that flash, so `host retire` could not name it.
  A witness is now given up once its host is retired. An owner still tells such a witness, because a stale view of the hosts must not excuse it. The test is `a_retired_host_is_no_witness_whichever_flash…`.
- *`--accept-loss` for an unreadable superblock also gave up lost writes,* although `status` said that it would lose nothing. At a host that waits for the superblock, the flag now excuses only that. A loss then fails the command, and takes a second one.
  The test is `vouching_for_an_unreadable_superblock_gives_up_no_write`.
- *`what_a_failed_destage_left…` no longer needed its flush.* After a bad sector, destage writes durably, so nothing was left in the array's cache. Its older form with a full pool did not need the flush either, even with the five rules off: a refused
  opening leads to a second login, which flushes. The pool now gets room just as the epoch opens. The flush is the rule `FlushFailedDestage`, so a test fails if the story stops needing it.

**A doubt that came to nothing,** by reading. A takeover after a resize writes the superblock before it has heard a witness. But every takeover from that entry does, so an earlier one has written the same version, and has told the same witnesses.

**Not mended.**

- `host evacuate` does not wait for the superblock. If the array is away meanwhile and the owner then dies, the takeover waits for the evacuated host, although the new mirror has all the data. The same holds for a disk at rest whose host is off.
  Waiting would stop all maintenance while the array is away.
- By reading only, a full ledger could drop a witness's record, and [a refused write could hide witnesses](unreadable-superblock-drops-witnesses.md). Both have been mended since.

## A witness with a full ledger

A witness that was no longer a member had no role in the disk, so its ledger could drop the record for room. After a restart it then vouched for a restored entry.
A witness that is in service now stays a holder until the superblock no longer names it, and is listed again when it is back from an evacuation (`WitnessesStayHolders`). The story is `a_witness_drops_its_record_for_room`.
The cost is that a disk may list a former mirror until its next stamp. An evacuated host still loses its role, and takes no new records while it is evacuated.

## Why the other two cases have no fix

`still_open_a_volume_that_goes_back_with_the_registry…` and `still_open_a_witness_whose_flash_goes_back…` in `lab/sim/tests/rules/witnesses.rs` show them.
In each, etcd, the volume and the heir's flash are all as they were at one earlier moment, and every host that knows better is down. So the heir sees exactly what it would if the owner had died at that moment.
Whatever makes it wait here makes it wait there, and then one host's death needs an operator.

A second reader proposed to close the second case from the other side: an epoch would not serve while the superblock refuses its opening. That was built, as one changed condition in `Owner::opening_recorded`, and the story no longer read old data, since its write was never answered.
But a daemon's restart on a full pool then stopped its guests until the pool had room. `any_restart_on_a_full_pool_needs_no_operator` and `a_write_through_disk_is_read_after_a_restart_on_a_full_pool` failed, and so did eight other stories of refused openings, and one did not end.
So it was not kept: one host's restart must need no operator.
