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
