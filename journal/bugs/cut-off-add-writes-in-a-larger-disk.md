# A `disk add` that was cut off left a sector in a larger disk's data

## How it showed

On tgt, a command that added a new LUN at 32 MiB was held up, and another added it at 200 MiB. The first was then killed in its [trial of an unmap](trimmed-block-stays-in-page-cache.md).
The larger disk's guest read `TNDMTRY1` just before 96 MiB, where it had had zeros. The commands need not overlap: an operator who interrupts one because its size is wrong, and runs it again, can do the same.

Found by a tester of [the fix for a refused `disk add`](refused-add-writes-in-another-disk.md#attack).

## Cause

The trial writes in the ring of the journal. It came before the insertion into etcd, so that place was not yet the journal's.

## Fix

Only the command whose entry has been inserted makes the trial, afterwards, and only if that entry has not changed since. From then on etcd refuses every other disk on that LUN, and a resize zeroes the old journal before
a guest gets its place. The command stores the result with a compare-and-swap. If the disk has been attached or changed meanwhile, that fails, and the LUN stays untried, which is safe: its owner then tries it.
An owner's reservation refuses whatever is left of the trial.

The trial is not repeated after a broken connection, nor by a repeated command, since the disk may have grown over that place by then.

A reservation for the length of the trial was rejected. The next command would preempt it, and could not tell the sector from data of its own disk.

## Test

`an_add_that_is_cut_off_in_its_trial_leaves_no_sector_in_a_larger_disk` in `lab/e2e/tests/san.rs`. The test after it shows that the result is still stored.

## Cost

`disk add` makes one more write to etcd for a thin LUN, and one listing less. A command that is interrupted in its trial, or loses its connection then, leaves the disk added and its LUN untried.

## Attack

On tgt the trial's write or its unmap was held up in the network, or the write in the drive. Meanwhile the disk was used, given a weight, grown, or grown, removed and added again, or a larger disk was added on its LUN. The larger disk was refused, and the weight was kept.
But a trial that went on after the disk had grown [erased the guest's data there](stale-zeros-pass-tgts-fence.md): on tgt an owner's reservation does not refuse an unmap, and a removal ends it. The trial now ends at the unit attention of an owner's login.
A target with PREEMPT AND ABORT gives it none, so by reading its write can still land there, if it is held up until the disk has been removed.

## Listing the command's sessions

The rule for hosts now covers the command: whoever may have a write on its way is listed in the entry before it logs in, and the LUN is given back only when its sessions have ended.
The first entry lists `disk add` under a name that follows from the disk's id, and the command logs in with that name's ISIDs. It takes itself off once its writes are answered, or once it has ended its own sessions.
If it is killed, the first owner or `disk remove` ends them. Those of 0.4.0 do too, by reading, since the list's format is the same.

A reset of the LUN at the removal was considered. Its unit attention would fail the one held write, but not every target gives one to each session.

The trial of the fence had the same fault, before there is any entry. Its loser wrote sector 0's own bytes back, and that write could be held until the disk had been added, used and removed. It now first sends a write of no sectors, which tgt
refuses with a reservation conflict. LIO was thought to do so too, but takes it, and so was still sent the sector. That showed once such a trial listed unknown sessions.
The loser therefore tries a COMPARE AND WRITE of zeros with zeros next, which changes nothing whenever it lands, and which LIO refuses. Only a target that refuses neither is sent the sector.

Tests: `the_session_of_a_disk_add_whose_write_is_held_does_not_outlast_its_disk` and `the_trial_of_a_luns_fence_sends_no_data_that_could_be_held` in `lab/e2e/tests/arrays/sessions.rs`.

`disk add` reads its entry once more. After an interrupted one, `status` says `stale-sessions` for the first 15 s of the first attachment, and a removal before then needs every portal, or `disk vouch`.

## A removal's sessions

`disk remove` writes the copy of the fence, and zeros in the journal. On LIO one was killed with such a write held in a proxy, and a repeat gave the LUN back. A unit attention failed that write at first.
But once a larger disk had been added on the LUN, which took the attention, it landed in that disk's data.

A removal now lists itself in the swap that raises the epoch, under a name that follows from the LUN's identity. One that finds such a listing, or has lost a connection itself, first fences the LUN, then ends those sessions, and only then gives it back.
The fence comes first because a command that was only paused could otherwise log in again. The usual removal makes no further login.

Test: `the_session_of_a_disk_remove_whose_write_is_held_does_not_outlast_its_disk` in `lab/e2e/tests/arrays/sessions.rs`.

A tester of the arrays found that two removals at once then never finished on a slow LUN, as three had not before. Each overtook the other's epoch, and now also ended its sessions.
One that has been overtaken now waits for its rival, for up to 5 s at first and twice as long each time. The test is `removals_of_one_disk_at_once_all_succeed_on_a_slow_lun`.

Cost: after an interrupted removal or a lost connection, `disk remove` needs every portal, or `disk vouch`.

## The other commands' sessions

Four more writes of one sector went through sessions that no entry listed. On LIO, that of a killed `disk remove --discard` landed in a later disk's data.

| command | what it does now |
| --- | --- |
| `disk add`, in its trial on a target that must be sent a sector | It lists [unknown sessions](add-recover-ends-no-session.md#listing-unknown-sessions). Its own write was answered, but an earlier command's may not have been. |
| `disk add --force`, for a forged copy of the fence | It no longer erases that copy, and names the sector for the operator to zero. |
| `recover`, and `disk remove --discard` | They send only a write that fails if it is late, as the next section says. |

The tests are the `…discarded…` and `…had_to_send_data…` ones in `lab/e2e/tests/arrays/sessions.rs`.

## A write that needs no listing

At first `recover` and `disk remove --discard` recorded each login in etcd until its write had been answered, and a recovery listed the records that were left. But those commands run when etcd is least to be trusted.
On LIO a recovery was killed with its write held, and etcd was lost again. The write replaced a larger disk's data after the LUN had been given back. So did a discard's.

Their write is now a COMPARE AND WRITE of the copy that they have just read under their reservation. Copies only rise, and a removal writes its own. So a late one finds other bytes, and does nothing.
tgt was thought to have that command too. It rejects it, which an older test showed. So there they take only the reservation.

The records in etcd are gone, with the `fence-` names and two writes to etcd for each LUN. No release had them.

| other remedy | why not |
| --- | --- |
| One name for all of a LUN's fences, whose sessions every removal ends | Ending a session takes its initiator name, and nothing would record the name of the machine on which the command ran. |
| List unknown sessions at every recovery | Each LUN would need `disk vouch` after any loss of etcd. |
| List them only if the holder's key is above the copy | The next fence erases that sign, and it can be interrupted too. |
| Take only the reservation on every target | Where a copy can be raised safely, it refuses the old owner until the next one has come, whatever etcd says. |
| On tgt, send a plain write [as a WRITE SAME is sent](stale-zeros-pass-tgts-fence.md), so that the next taker's unit attention fails it | This was built. But mapping the LUN anew, which is how it grows on tgt, drops that attention and keeps the session. A recovery's held write then replaced the next user's data. |

Zeros are not compared and replaced, since they may be a later user's data. So a recovery no longer places a copy on a LUN that has none. There, and on a target without COMPARE AND WRITE, the command
takes only the reservation, and the next owner writes the copy. If such a target forgets its reservation before then, an old owner must still ask etcd, which refuses it.

The tests are the `…spares_the_next_disk…` ones in `lab/e2e/tests/arrays/sessions.rs`, and `a_commands_fence_…` in `crates/array/tests/iscsi.rs`.
The first form of those on LIO passed without the fix, because LIO ended the held session for its unanswered pings. The proxy now answers them, and the tests check that the session is still there.
