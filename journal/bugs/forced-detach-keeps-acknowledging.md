# A forced detach served its client until the drain had ended, and one that timed out was dropped

## How it showed

With 1,000 scattered blocks dirty and an array of 100 operations a second, a client's writes were acknowledged for about ten seconds after `disk detach --force` had been given.
Under real debt that is hours. A `disk detach --timeout 1s` said that what was started goes on. The disk drained, but it stayed attached for ever.

## Cause

A detach was a procedure of the command. It drained the disk under its guest, stopped the guest's writes, drained again, and ended the attachment in the swap that closed
the epoch. Nothing but that command knew that a detach was under way.

## Options

| option | verdict |
| --- | --- |
| Record the detach in a new field of the entry. | A host of 0.3.0 would ignore it and serve on, and a recovery would have to merge it. |
| Drop the attachment, and let the owner keep its epoch. | It saves a takeover, and keeps the clean data that destage bridges gaps with. But the owner would need a new way to fail the writes that wait for admission, some of them partly committed. And a host that cannot hear etcd would go on serving, so the takeover is needed as a second path. Rejected at first, and [now used](#attack) where the asked host serves the disk. |
| Drop the attachment and claim the log, in one swap. | Chosen at first for every detach, and now used where the asked host does not serve the disk. It is a forced attach to nobody, so every rule of a takeover applies as it is. |

## Fix

A disk that has no attachment and is not at rest is *draining*. That state existed already, since `tandem recover` can leave a disk so, and caretakers of 0.3.0 destage such a disk. Now
every claim on one also drains it at once and closes it (`Rule::DetachedDiskDrains`), and the host that the entry names as taker does not wait for a caretaker's turn. The second drain of
the old procedure, and its three looks for clients, are gone.

With `--force`, any host can make the swap. An owner that has lost etcd does not hear of it, so `--no-wait` is answered only once the last opened epoch is the answering host's, or is closed
(`Rule::SealBeforeDetached`). At the attached host that holds at once, even while the array is away.

Three things were easy to get wrong:

- A command that was overtaken used to ask again. A detach that has waited for hours would then take the disk from a guest that was given it meanwhile. So a detach ends only the attachment that it found, and fails with `attached-again` if there is another.
- The first swap does not break a checkpoint. The next owner would then destage past it before the superblock said so. The drain breaks it, as any drain does.
- `draining` is not a state that hosts report, because a command of 0.3.0 could not read their reports. It is derived from the entry, or from a new flag in the report. For the same reason `--no-wait` travels in a header, which 0.3.0 ignores, and not in the query, which it would refuse.

## Test

`lab/sim/tests/detach.rs` and `lab/e2e/tests/detach.rs`, and a story for each of the two rules. In random runs the simulator's operator gives detaches that do not wait, at any host. The checkers
count a request that succeeds after a confirmed detach as a stale guest's, and require that no disk is left draining once the faults have ended.

## Cost

A detach at a host that does not serve the disk takes a takeover, which needs the array.

A client that connects just after an unforced detach has begun used to keep its disk. It now finds no socket.

A host of 0.3.0 detaches its own disks in the old way. If it takes over a draining disk, it destages that, but closes it only when `disk detach` is repeated.

## A forced attach on the same host

`disk attach --force` found the disk attached there already, and printed the old addresses. So whether it took the disk from its client depended on which host was named.
It now makes a new attachment.

At first it did so every time, except with `--accept-loss`. That broke the promise that every command can be repeated: a second `attach --force` cut off the guest that the first had let in. It also broke
a procedure of 0.3.0's manual, in which a force at a migration's source aborts the migration and keeps the source's guest. Tandem cannot tell by looking which guest is meant.

| option | verdict |
| --- | --- |
| Renew the attachment only under a connected client. | It does not spare the new guest, and a client that connects for each request keeps its address. |
| Never renew an attachment that a force made, by a note in the entry. | A force could then never shut out a guest that had once been failed over. |
| Remember the last force in memory, and take another within five minutes for a repeat. | Chosen (`disk/last_force.rs`). `detach --force` remains for shutting out any client at any time. |

A fail-over counts as a force, and so does a migration that took the disk from a silent source, since an operator may follow either with `attach --force`. The five minutes start again when a force that had to
wait is done. A force at a migration's source only aborts the migration, as in 0.3.0.

A daemon that restarts forgets the force, and a command that is still waiting then asks again. That made a second attachment, which would cut off a guest that a migration had brought. So the command drops
its force once the entry shows that it has taken effect. `host failover` has a verb of its own that never renews an attachment, and the libvirt hook never forces.

The tests are in `lab/sim/tests/forced_attach.rs`, with `a_forced_attach_…` in `lab/e2e/tests/detach.rs`. The scenario `commands-repeated` used to force a disk that a plain attach had just made, and expect the same addresses.
That is the very case that must now renew, so the scenario repeats a force under load instead.

## Attack

**A detach during an outage of the array ended all repair.** The detach's claim ended the serving owner, and the takeover could not open. On real processes, with the array paused, the mirror was destroyed,
and the owner 25 s later. The disk was `lost`. With 0.3.0 the same steps lose nothing, since its owner had made a new copy.

Now a host that serves the disk keeps its epoch. When it sees the attachment go, it fails every unanswered request (`Admission::abandon`, `Owner::stopped_serving_guest`), lets the parts that it has admitted finish,
and drains. That also saves the takeover, and keeps the clean data. Letting a takeover repair before it has fenced the array was not tried: it would reorder every takeover for the sake of one command.

The price is that a drain no longer passes to another host when only its owner's path to the array is broken. The owner cannot tell that from an outage for all, in which giving way would end the repair again.
It waits, as 0.3.0 did, and `status` says `array-unreachable`. The tests are `a_draining_disk_is_repaired_while_the_array_is_away` and `requests_in_flight_fail_at_once_and_the_disk_still_drains`.

**What held.** Each case ran on four real hosts with 400 dirty blocks and an array of 60 operations a second, under four writers, one of them over vhost-user in about half of the cases. No write that began after
`--force --no-wait` had returned was acknowledged, and after a detach had exited with 0 the volume had every acknowledged block. During the drain came:

- a resize, also one that began just before the detach; `disk set` of copies, policy and weight; `disk remove`, `checkpoint` and `migrate`, which were refused; and `attach` at two hosts;
- `host evacuate`, `host failover` and `host retire` of the draining host; its clean restart; and a kill of every process at once;
- an outage of etcd, and a restore of etcd from before the detach, with and without the host's death, and from during the drain after the disk had a new guest;
- a host that was paused, cut off from its peers, from the array, or from everything;
- a caretaker of 0.3.0, a host that went back to 0.3.0, and the command of 0.3.0. Those hosts destage the disk, and close it when `disk detach` is repeated.

`--no-wait` at a third host waits for as long as the array is away, since only that takeover can seal the owner. Its time-out said that the state `draining` meant that the attachment had ended, although a host
that has lost etcd still serves then. The message and the manual now say so.

**The tests without the fix.** With the procedure of 0.3.0 put back, every test of the detach in `lab/sim/tests/detach.rs` fails, apart from the one for a recovered disk, which 0.3.0 passed too.
On real processes three fail, and two hang in `--no-wait`.
