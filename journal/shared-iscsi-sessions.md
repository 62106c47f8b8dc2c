# Two iSCSI sessions for all of a target's LUNs

## The problem

Each token had a session of its own, so a host with 200 disks had 200 sessions. Some arrays give a host four.

## What the fence relied on

A write carries no key. The target asks only whether its *session* holds the reservation, and it may ask late, when the write's data has arrived.
While a session served one token, "this session has been preempted" and "this token is fenced" meant the same, for ever. A shared session outlives its tokens, and can hold the reservation again.

## The trap

1. Token 1 sends a write on session A. Its data is held up on the way.
2. Token 2 preempts token 1, from another host or from session B. It overwrites the block.
3. The disk comes back, or its owner reconnects once more. Token 3 registers on session A, and preempts token 2.
4. The data arrives. Session A holds the reservation, so **token 1's write lands on token 2's data**.

Every key was in order, and every PREEMPT succeeded. A shorter form leaves out step 2: a new key on the session that holds the reservation aborts nothing.
ABORT TASK does not help. In a trial, tgt denied having the write and ran it later, and LIO closed the connection.

## The argument

Call a command a *change* if it sends data: a write, WRITE SAME, or PERSISTENT RESERVE OUT. A token uses a session through a *channel*, which is for one LUN.

**Rule: a channel opens only on a session that has no unanswered change for its LUN, and opening it ends that LUN's earlier channels.** Both happen in one step of one thread, and a channel that has ended sends nothing more.

Suppose that token T's fence has completed on session S, and W is a write of a lower token that has not been answered.

- W was not sent on S, by the rule.
- If W was sent on another live session, that session does not hold the reservation. PREEMPT AND ABORT, or the reset on tgt, has ended W if it was running. If W arrives later, it is refused unless its session has taken the reservation again. That takes a new channel, which the rule forbids until W has been answered.
- If W was sent on an earlier session with S's name and ISID, S may have inherited its reservation, as it does on LIO. Registering would then abort nothing. So a taker first asks whether its session is the holder, and if so it preempts from the other one.

If S itself made the last fence, and still holds that key, no such W can be running. When the other session is not to be had, S then just registers the new key.

A read or a flush counts if READ RESERVATION shows the token's own *key* afterwards. A session can get the reservation back, but a key cannot, so that proof stands.
The order of keys stands too. Registering replaces a session's earlier key, but only after a look has shown that no key is higher, and no other channel can register on that session in between.

On tgt, a late WRITE SAME is stopped only by the unit attention of the taker's reset. Nothing can use that attention up first, since no channel opens for the LUN while the command is unanswered.

An unanswered read does not bar a session. It changes nothing, and if its late answer carries a deferred error or a unit attention, that ends the LUN's present channel. Barring for reads would close both sessions to a LUN whose drive hangs, and then cost its neighbours a session at each deadline.

Hosts of 0.3.0 see the same keys and the same commands as before, so none of this depends on the cluster's format.

`a_write_whose_data_is_late_does_not_land_when_its_lun_comes_back`, in `crates/array/tests/iscsi_sharing.rs`, plays the trap. With the rule taken out of `Traffic::open`, the old write lands on both tgt and LIO.

## One stalled LUN

| way in which it could hold up the others | what is done |
| --- | --- |
| Its commands fill the command window. LIO's has 64 places. | A LUN stops at a third of the free places, and the last eighth is for commands that need no drive. Stalled LUNs take 16, 12, 9, 7, 5, 4 and 3 places. A fixed quarter each would have let four of them close the window. |
| Commands that the target has dropped stay counted for ever. | The free places come from the target's own MaxCmdSN, and not from a count. |
| Its silence passes for a dead path. | A path is judged by NOP-Out. That replaced the reads of the keys that kept a slow search's path alive. |
| Its errors end the session. | A deferred error ends only the channel. So does "Target Failure": the screen gives that answer a status of its own, where it used to close the connection. |
| On LIO, a PREEMPT AND ABORT that waits for its write blocks the whole session. | LOGICAL UNIT RESET comes first, which waits in the background. A taker cannot see another host's stalled write, so on LIO it always resets if it has other LUNs. Other arrays are reset only for the host's own unanswered commands, since a reset disturbs a backup that is reading. |
| Each deadline needs a clean session, so every second one would end a session. | Unanswered reads bar nothing, and the holder may register again, as above. |

With the shares and the reset taken out, the two tests of them on LIO were still hanging after 74 s. With them, a neighbour keeps its first token through three deadlines and a takeover, on tgt and LIO, whether all commands stall or only writes.

`a_stalled_lun_holds_up_no_other_on_lio` then hung in 2 of 12 runs, while LIO still answered pings on every session. The likely cause was the emulator that runs LIO, whose drives shared one pool of workers.
With a pool of their own for the neighbours, 30 of 30 runs passed. The cause was not shown directly.

LIO's `fileio` runs a session's commands one at a time, so a stalled read there holds up the other LUNs: [`stalled_lun_stops_all_on_fileio`](../lab/known-issues/stalled_lun_stops_all_on_fileio.py). With two portals they waited for 4 s, and then worked through the other session
for the 40 s that were watched. Seven stalled LUNs have no test.

## Which LUNs share

| option | why not, or why |
| --- | --- |
| All with one target name | Two arrays can have one name, and two tgt servers even give the same identities. A LUN must never use a portal that is not its own. |
| All with one first portal | The manual has operators put each LUN's own controller first, which would make four sessions. |
| A pair for each CHAP user too | The ISIDs would depend on the user. A repeated `disk add` can change that, and a taker would then miss the old sessions. So the user is ignored, and an array that shows each user other LUNs under one target name does not work. |
| **All that have the target name and the first portal of the pair's first LUN** | Others get a pair whose ISIDs follow from their own first portal. A taker cannot know which kind a host had, so it ends both: eight logins at each portal where there were four, but once for all LUNs. |

## Ending a former owner's sessions

An ending now hits all of a live host's LUNs on that target, so it must be rare. One login serves every LUN that had asked before it began. A repeat after a failure leaves out the logins that worked,
or one dead portal would cut a live host off every 15 s. A host's own ordinary login counts as the ending of its earlier run's session, and a host that leaves a write unanswered ends only the session that had it.
If other LUNs use that session, it first waits up to five minutes for the answer. Without that wait, moving a stalled disk away cost its neighbours their session.

## Results

With 21, 100 and 200 attached disks on one host and one tgt, the host had 2 sessions, in one run. Release 0.3.0 had one for each disk. A forced fail-over of all 200 took 2.0 s, with everything on three cores of a busy machine.

It costs depth. On LIO one LUN now has at most 16 commands at the target, where it had up to 64, and all LUNs share two TCP connections. Throughput was not measured, since the only LIO here is emulated.
An idle session is pinged about once a second.

## Wrong guesses

- *After a failure, the other session is a good one.* Both end up on one portal if the second logs in while the other portal is down. When that portal then failed, the fence failed too, although another worked. A session that dies while a channel is being opened is now logged in again at once.
- *A target queues only a few unit attentions.* By its source, tgt adds one for each reset to every session, also for a LUN that the session does not use. A new channel therefore uses up all that there are.
- *A refusal of `.second` shows that no such session exists.* That held while each ending began with a login under the usual name. Once a trial served later tries and other LUNs, a wrong password passed for a refused name, and the second session was never ended.
  Such a refusal now counts only if the usual name is admitted just afterwards: `a_password_that_goes_out_of_date_during_an_ending…`.
- *Unit attentions are for one LUN.* The standard lets a target report a change to its LUNs only once on a session, so the other LUNs would not have checked their identities. The session now passes it on to each.

## Attack

The audit's new `shared-sessions` moves twelve LUNs of one tgt among three hosts while processes and links fail. Its first round, of 5.5 million requests, broke no promise.

Three write-through guests then ran on one host while other LUNs of the same target were added, migrated, forced away and back, detached and removed. One LUN number was given to a new LUN. Another LUN was unmapped under its guest,
replaced by a stranger, and put back. The stranger was not written to, and the disk drained afterwards. The neighbours' longest wait was 2.0 s, while the stranger was mapped, and otherwise 0.17 s. LIO was not tried.

## Sessions, and how they are ended

This is how 0.6.0 behaves, in more detail than [san.md](../docs/san.md) needs.

A host has at most two sessions to a target for all of its LUNs that share their portals, however many it owns. It logs the second in when it gets a second LUN, or needs it for a fence, and it logs both out
when it gives up its last LUN. Commands such as `disk add` open a few more of their own while they run.

Each LUN uses one of the two sessions at a time. After a failure, its owner preempts that session from the other one. It never takes a reservation on a session that has a write to
that LUN unanswered, because the write could then land. If neither session will do, the host ends one and logs in again, at most once in 15 s. The other LUNs on that session then
fence again, and repeat the writes that they had not flushed. Their guests see no error.

| when | the host's other LUNs |
| --- | --- |
| a LUN fails commands, migrates or is detached | go on, except as below. |
| a LUN's drive stalls | go on. A LUN gets at most a quarter of what the others have left of the target's command window, and the last eighth is kept for fences. |
| seven busy LUNs stall on one session, with LIO's default window of 64 | wait for up to `array_deadline`, and then move to the other session. Raise `default_cmdsn_depth` to allow for more. tgt's window does not fill. |
| a disk is taken from the host by force, or has left it with a write that stays unanswered for 5 minutes, or for 15 s after the next owner's fence | fence again, since the host's sessions are ended. |
| a target runs a session's commands one at a time, as LIO's `fileio` does by default, and a drive stalls | wait like those of a failed path. |

LUNs share a pair of sessions if they have the same target name, and each has the portal that is in the URI of the LUN that logged the pair in. Any other LUN gets a further pair, so give all
of a target's disks the same portals, spelled the same way, in any order. A further pair serves only LUNs that have the same portal in their URI. A session logs in with the CHAP user of the disk that needs it first. Every user of a target must therefore see all of that host's LUNs.

Before a host logs in, it lists itself in the disk's entry, with its initiator name. Its ISIDs follow from its host name, and a
login with the same name and ISID ends a session. If the host is alive, its other LUNs on that target then fence again.

| the host | leaves the list when |
| --- | --- |
| has migrated or detached the disk | all its writes have been answered, or it has ended its own sessions. A host that has restarted since it got the disk also ends those of its earlier run, once. On a target whose portals share a port, as tgt's do, that ends its present sessions too. If it is still listed after 15 s, the next owner ends them. |
| has lost the disk in a takeover | the new owner has logged in and out as each of its sessions, at every portal. That begins just after the fence. |
| comes back while it is listed | it has ended the sessions of its earlier runs. |
| ran 0.3.0 when it lost the disk | it runs a later release. Its ISIDs were random, so no session is ended: its restart discards what was in its sockets, but not what a proxy holds. |

`disk add` writes in the journal, so it lists itself too, as `disk-add-` and eight digits, until its writes have been answered. If it is interrupted, the disk's first owner or `disk remove` ends its sessions.
`disk remove` does the same, as `disk-remove-` and eight digits. After an interruption or a lost connection it needs every portal, or `disk vouch`.

`tandem recover` and `disk remove --discard` are not listed, since they send nothing that could change data later. They raise the copy of the fence with COMPARE AND WRITE, which does nothing once that sector holds anything else.
On a target that lacks that command, as tgt does, or a LUN with no copy, they take only the reservation, and the disk's next owner writes the copy. If the target forgets the reservation before then, the old owner must ask etcd, which refuses it.
Those of 0.5.0 sent a plain write, so if one of them was interrupted, check the target's sessions before you remove its disk.

LIO takes no login at a portal while it ends a session there that has a stalled command. So a host whose ending has silenced one portal ends nothing at the others until that one answers again.
While a LUN is stalled, migrate its host's other disks, and do not restart its daemon: its own logins can close every portal in that way.

An ending counts only if the target is seen to close a trial session in the same way. If it does not, or a portal is down or refuses the login, the host stays listed, and the logins that failed are repeated every 15 s. On a detached disk, that stops when its last owner restarts, and resumes at the next attach. Meanwhile `status` reports `stale-sessions`, `disk show --json` has the host in
`stale_sessions`, and `disk remove` refuses unless it can end the sessions itself. If the portal will not come back, check that the target

A portal that you take away with `disk set --portal` is not forgotten. Every listed host, the owner too, stays listed for that portal until its sessions there have ended. The owner needs no login for that if it has not
restarted since it got the disk, and all of its writes have been answered. Otherwise the portal must still answer, or you must vouch. For an owner, `disk vouch` counts only for such portals.

Where each portal is a target port of its own, and on any LIO, an owner's own broken session may last until it logs in under that name at that port again, or gives the disk up.
So detach a disk before you clear its LUN's reservations by hand.

The disk is served meanwhile: reads, and writes that go to flash, do not wait. The ending takes eight logins for each host and portal, which all of that host's disks on one target can share.
After a migration the destination first gives the source 2 s to leave the list by itself, which it normally does at once.

Except on LIO, an owner does the same for its own sessions: those of its earlier run after a restart, and one that it has left with a write unanswered. If its other LUNs use that session, it first sends a ping behind the write, and spares the session if that is answered within 4 s.

`disk add --recover` cannot know every session of the LUN's earlier use: a superblock names no portals, and no command that was interrupted. It therefore lists unknown sessions, under its own name, and prints the command that takes them off.
A plain `disk add` does the same on a target that refuses neither an empty write nor a COMPARE AND WRITE of zeros with a reservation conflict, since its trial must then send a sector, and so may an earlier one have. tgt and LIO are not such targets.

A host also discards what it has not delivered when a session ends, when the daemon dies, and when the network or the daemon has stood still for 6 to 13 s. That limits the harm of mapping a LUN anew while a session could not be ended.
