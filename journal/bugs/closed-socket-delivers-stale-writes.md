# A closed socket delivered a stale owner's writes to a LUN without a reservation

## How it showed

An owner was cut off from tgt while it destaged. Another host took the disk over, and its guest overwrote the same blocks and drained them. The LUN was then mapped anew, as is done to grow it.
When the cut healed, the guest read older data in up to 10 of 64 blocks. It made no difference whether the old daemon had given its session up, had been killed, or was paused.
The same happened to the plain image after `disk remove`, although the old daemon had been restarted as [the guide](../../docs/san.md#backups-and-leaving) asks.

Found by a tester of the clients and connectors.

## Cause

A kernel goes on retransmitting what is in a socket, even a closed one. The target still had the session. The fence assumed that a target loses its reservations only together with its sessions.

## Fix

A command that has not left its host is discarded when its session ends, and a session ends when it has stood still for 6 s:

- The socket has `SO_LINGER` of zero, so any close discards its contents, even that of SIGKILL.
- It has a `TCP_USER_TIMEOUT` of 6 s, so the kernel gives up while the daemon is paused too. That timer also runs while a slow target's window is shut, so a daemon that runs extends it for as long as that lasts.
- A daemon that wakes from a pause of 6 s ends the session before it sends what it had ready.

## Test

`a_session_that_has_ended_sends_nothing_more`, `the_kernel_gives_up_the_commands_of_a_paused_process` and `a_process_that_wakes_from_a_pause…` in `crates/array/src/iscsi/screen.rs` each failed without the fix.
`a_target_that_stops_reading_for_a_while_keeps_its_session` holds the extension. The four cases above were run again on real processes with packet loss, once each, and lost nothing.

## Cost

Connections end with a TCP reset, which is not sent again. So a target keeps the session of a host that was cut off until its own keepalive or ping notices. An owner that was paused for 6 s logs in again.

## What that left

A write that has left its host cannot be recalled, and no SCSI write is conditional on there being a reservation. So it still lands if something on the way has acknowledged it, as a TCP proxy does, and delivers it
after the LUN has lost its reservation: `lab/known-issues/held_write_lands_on_unreserved_lun.py`. By reading, so does one whose host stands still for under 6 s, if the takeover, the overwrite and the loss of the reservation all fit in that time,
or one whose whole machine is frozen with its clock, or whose daemon is paused between its look at the clock and the system call that follows.

Only the target can end another host's session. TARGET COLD RESET asks it to, but ends the sessions of all its LUNs. An idle owner could look at its reservation each second, and take it again. That would narrow the gap for an attached disk,
but not close it, and do nothing for one that is detached or removed. Neither was tried.

## Attack

A tester of the fix, who had not written it, found that **the limit of 6 s does not hold for a cut that follows a stall of the target.** While the window is shut, the daemon extends the kernel's limit even if its probes go unanswered.
Only the second unanswered probe ends the session, and by then they are some 6 s apart. After stalls of 3 to 11 s, the socket outlived the start of the cut by 8 to 13 s. With a stall of 4 s and a cut of 7 s, old writes landed
in 6 runs of 6, and in none of 3 with a stall of 0.3 s: `lab/known-issues/write_outlives_cut_after_a_stall.py`. There the target has a small receive buffer, and the new owner has detached the disk.
This is still open, and no fix has been tried. Ending the session when a probe is unanswered and nothing has been heard for 6 s should bring it back to about 6 s, but one lost probe would then end a slow target's session.

No slow or lossy target was kept from making progress. Drains of 40 to 50 s ran with and without the fix: through a proxy that read 30 or 200 KiB a second, through one that stopped for 7 s at a time, and with 30% or 45% of the owner's packets lost.
The fix ended no session behind a proxy. With losses, at most one session ended in each run, for the older reason that the target had gone silent. At 45% either build all but stood still.

The four new tests passed 24 times of 24 on two cores of an overloaded machine, and `held_write_lands_on_unreserved_lun.py` showed its bug 5 times of 5.

## Ending the sessions

Both scripts still showed their bug on 0.3.0. The claim above, that only the target can end another host's session, was wrong: a login with the same initiator name and ISID *reinstates* a session, which ends the old one
(RFC 7143, 6.3.5). tgt and LIO both do that, and leave the reservation alone.

So a host's ISIDs are now fixed (`crates/array/src/iscsi/names.rs`), and the entry lists every host that may have a session (`entry/logins.rs`). `disk/sessions.rs` ends them, and `disk remove` refuses while it cannot.

| question | options | chosen, and why |
| --- | --- | --- |
| When is a host listed? | By its taker, unless it says that all its commands were answered. Or by itself, in the swap of its claim. | By itself. The other way needs a new peer message, and misses a host that dies just after a handover, a taker that never opened, and an owner whose own broken session has a write. This way costs one more swap after each move of a LUN's disk, which nobody waits for. |
| Where is its initiator name? | In the host's record, or in the entry. | In the entry. A record keeps a stale name when its host goes back to 0.3.0, forgets the old name after a change, and is lost with etcd. |
| What makes an ISID? | The token, or the host and the LUN. | The host and the LUN. A token's ISID could never end a live session, but a taker does not know the old owner's connection numbers, and sessions that several LUNs share could not have one. |
| Who knows that all writes were answered? | The owner, or the iSCSI client. | The client. An owner drops its commands when its claim ends, so every migration under load would have needed the logins. |
| How does a login notice that it has inherited the reservation, as it does on LIO? | Register, see that it is the holder, and fail the token. Or send RESERVE with the holder's key first. | RESERVE, which succeeds only for the holder and changes nothing. The login then goes on in the host's other session, under the same token. The first way would make each restart on LIO log an error and back off. |
| How many sessions has a host? | Two, or three. | Three. An array that inherits reservations, as the standard says, would otherwise need `.second` in its access lists, which 0.3.0 asked only of LIO. The third has the usual name. No target that takes this path was available. |
| Does the guest wait? | | No. The reservation refuses old writes meanwhile, and one dead portal must not stop a takeover. |

**The first version passed all of its own tests, and both scripts still showed their bug.** The tests' targets had CHAP, and the scripts' had none. Without a user, libiscsi skips the security stage of the login, and tgt looks for a session to reinstate
only at the end of that stage. It accepted every login, and ended nothing. Two things changed. libiscsi is always given a user, and where the URI has none, its offer of CHAP is replaced by `None` on the way out. And a target is no longer believed:
the ending logs in twice under the first name, and counts only if the target closes the earlier of those two connections.

A recovery takes the list of the newest entry, and adds those of all entries that it does not descend from. Taking every list would bring back hosts from old ledgers, and nobody would end them on a detached disk.

0.3.0 keeps the list and ignores it. A taker that finds an open epoch whose owner is not listed lists that host without a name. A migration from such a host lists nobody: otherwise every disk that was moved during an upgrade would need the operator's word before its removal.

The limits of 6 s stay. They are all that helps if a LUN is mapped anew while a host is listed, which Tandem cannot refuse.

### Tests

- `a_held_write_lands_on_a_lun_that_is_mapped_anew` takes `Rule::EndSessions` away in the simulator. `lab/sim/tests/sessions.rs` has who ends what. In every seed, a write that reaches a LUN from an unlisted host breaks a promise.
- `crates/array/tests/iscsi_sessions.rs` holds writes in a proxy on tgt and LIO, and `lab/e2e/tests/arrays/sessions.rs` does so with whole clusters. The first kind at first held a single command, and passed with the ending taken out. It now holds 24 writes, since a takeover's unit attentions fail the first few.
- `a_login_that_inherits_its_hosts_reservation_on_lio_still_preempts_and_aborts`. Its first version hung, because its relay could not follow the header digests that LIO accepts.
- `of_racing_takers_the_highest_wins` failed on LIO with the first version. While the reservation changes hands, LIO answers the RESERVE of an unregistered session with NOT READY, and not with a conflict.

### Cost

A login has two more commands, READ RESERVATION and RESERVE. A takeover makes four logins at each portal, in the background. A host that restarts on LIO logs in twice, as it did before.

### What is left

- A LUN that is mapped anew on tgt while `status` says `stale-sessions`. No initiator can prevent that.
- A write of a 0.3.0 host that a proxy holds until after that host has been upgraded, or has handed the disk over.

### Attack on the ending

A tester who had not written it ran whole clusters on tgt and LIO, and found five faults.

| what happened | cause | now | test |
| --- | --- | --- | --- |
| A dead owner's writes were held at a second port of LIO. `disk set --portal` took that portal away, the host left the list, and after `disk remove` three old blocks landed on the plain image. With the portal kept, `disk remove` refused and none landed. | Only the present portals were tried. | The command lists each host once more for each portal that it drops. | `a_former_owner_stays_listed_for_a_portal_that_is_taken_away` in `lab/e2e` |
| The same with an owner that lived and changed path: five blocks landed. | The same. | The owner is listed for that portal too, and takes itself off as soon as it has moved. | `an_owners_held_writes_at_a_portal_that_is_taken_away_do_not_land` |
| With two portals of one tgt and a round trip of 100 ms, a takeover had not logged in after 30 s and 49 connections. 0.3.0 took 3.7 s. Round trips of 40, 160 and 200 ms worked. | The second portal is tried after 0.5 s under the same ISID. That login was on its way when the first one won, and ended it, on every try. | A login beside another is a trial under a random ISID. If it wins, the real login follows alone. That takeover takes 4.3 s. | `a_late_login_at_a_second_portal_does_not_end_the_session_at_the_first` |
| With round trips of 260 and 340 ms, no ending succeeded in 20 s: "it keeps a session". | Two portals' logins overlapped. tgt seems to look for a session to end early in a login, and to record the new one late, so it kept two with one ISID. | One portal at a time. A silent one delays the next by 4 to 5 s. | `sessions_are_ended_through_two_slow_portals_of_one_target_port` |
| An owner was killed under 0.3.0, came back upgraded and kept its disk. When it later died, `disk remove` refused because "it ran 0.3.0". | Only a host that had lost the disk took its nameless login off the list. | Its own claim does that too. | `a_host_that_comes_back_upgraded_and_keeps_its_disk_is_listed_only_by_name` |

The first fix for the lost portal kept out of the entry. `disk set --portal` ended former owners' sessions or refused, and the client remembered where it had left a write unanswered. Its tests passed, and the owner's writes still landed:
`disk remove` knew only the present portals, ended those, and took the host off the list. Whoever may unlist a host must know all that the host knows.

These held, with one initiator name for all hosts:

- Twelve disks on one tgt with CHAP and two portals, through a fail-over, the host's return, twelve migrations, twenty moves of one disk and a restart of everything. The target had exactly twelve sessions after each step, and no migration made an extra login.
- Thirteen kills, pauses, forced attaches, migrations and hangs of the target's drive, on tgt and on LIO. The LUN was compared after each.
- `disk remove` straight after a detach, nine times, six of them with a portal down. It does refuse if a portal is down and the owner has restarted since it got the disk, since that run cannot know what the earlier one sent.
- `disk vouch` for a host that had been retired and deleted from the config file.

By reading, the list cannot grow while a portal is down: it has one item for each host, initiator name and lost portal. No test yet has a host hold the reservation in its third session.

## A refusal that was not needed

`.ci/run` failed at b4d2be83, in `a_former_owner_stays_listed_for_a_portal_that_is_taken_away`, which had passed in two earlier runs. Just after the portal came back, the target closed a connection of `disk remove`, which then refused.
The likely cause is a host that was ending the same sessions, under the same names. That was not proved. The command now tries again for a second. The test is unchanged, and none forces that race.

It has since been proved, with the client of b4d2be83. A command ended one host's sessions 900 times on tgt, while a host kept ending sessions beside it. If those were the same host's, the command failed 46 times, 26 of them with the very words of that run.
If they were another host's, it never failed. The target ends a session as soon as the next login under its name arrives, even before it has sent the first login's last answer.

Shared sessions make that common, since every taker of a dead host's disks ends the same sessions. The witness now has a random ISID, so no rival can touch it or close it on the target's behalf. The logins under the host's own names cannot be kept apart:
cutting a session is their purpose, and a lock in etcd would not bind the host itself, or `disk remove` after a pause. So the retry for a second is gone, and a single login that is cut, at a portal that has just passed the trial, is made again, up to eight times, by hosts and commands alike.
`hosts_and_commands_that_end_the_same_sessions_at_once_all_succeed` has the real race, and `an_ending_outlasts_rivals_that_cut_its_login…` forces it. Both fail with one try.

## Why a takeover does not wait for the ending

If a taker wrote nothing until the old sessions had ended, a held write could land only on the data that it was meant for. That was considered, and not built.

An owner that ran 0.3.0 chose its ISIDs at random, and recorded them nowhere. Nobody can end its sessions, so the death of that one host would stop its disks until an operator came.
And a session can be ended only at its own portal. When a portal fails, its owner's own session there is such a session, so that one failure would stop the disk too.
Waiting only for the portals that answer would remove a fraction of a second from a window that the operator has to hit, and leave both cases.

What is left needs an operator to drop the LUN's reservation while `status` says not to. No initiator can prevent that, or make a write that has already been sent conditional.

## Attack on the limit

A second reader tried to refute that section, with `held_write_lands_on_unreserved_lun.py` rewritten for hosts of this release alone.

The first version did not show the bug. Each write now follows a look at the reservation, so a proxy that is shut beforehand holds only that look. It must shut at the first write.

**On tgt, a session can be ended at any portal.** With the proxy unreachable and a second portal in order, `status` said `stale-sessions`, and yet no write landed in 4 runs. They landed in 4 runs of 4 when that second portal took no login after the taker's fence.

So neither reason for not waiting holds on tgt, the one target that is known to drop a reservation and keep its sessions. No host of 0.3.0 can run any more, and a taker that can log in at one portal can normally end the sessions there.
It could write nothing to the LUN but its fence until the ending had succeeded at its own portal. That would have stopped the script's loss, and a dead portal would hold up nothing. It was not built.

That wait would not close these cases:

- The target admits the taker, but refuses the old owner's name, as with an access list or a CHAP secret for each host. Waiting would then make one host's death need an operator.
- The portals are separate target ports, as on LIO, the old owner's is down, and somebody clears the reservation.

**Verdict.** Those two are limits, since the choice is between an outage after one failure and trusting the operator to heed the warning. The script's case has a sound fix, so it is a bug, though it needs a held write, two failed portals and an ignored warning.

## Ending them first

That wait is now built, as `Rule::EndSessionsFirst` in `owner/array/predecessors.rs`, and the script is gone. The ending at every portal is unchanged, and still decides who is listed.

| question | options | chosen, and why |
| --- | --- | --- |
| What waits? | The fence, every write, or every write but the superblock's. | The last. A disk is served only once its superblock is written, so the others would add eight logins to each fail-over, and let a portal that takes no login stop reads. |
| When does it begin? | At the fence, or at the first write. | At the first write. The ending in the background has usually finished by then, and any login since the epoch's first fence counts. |
| Which portal? | The owner's own, or any. | Its own, and then the others. With its own alone, a portal that keeps its sessions and takes no new one would stop destage while another worked. |
| What if the target hangs up on the old name, and gives no status? | Wait, or write. | Write, if the host's own name gets in and a second try fails too. So writes wait only while the host could not log in itself. |
| What of LIO's silence while one of the dead host's LUNs is stalled? | Wait, or write. | Write. Waiting would let one stalled LUN stop the destage of all its neighbours, and trying the next portal would silence that too. |
| How does a stale owner keep from ending its successor's sessions? | Read the entry, as the other ending does, or look at the reservation. | The reservation. Otherwise an outage of etcd just after a move would stop a write-through disk. |
| Does a migration wait? | No, since its source is alive. Or yes. | Yes. A source can die just after the handover, and was left alone for 15 s. It normally leaves the list with one swap, and gets 2 s for that. |

`a_lun_that_is_mapped_anew_while_a_dead_owner_is_listed_loses_nothing` in `lab/e2e` is the script's case. The tests with `predecessor` in their names, in `crates/array/tests/iscsi_sessions.rs`, have the table's other rows on tgt and LIO.
The simulator's `a_sources_held_write_outlasts_the_reservation` has the migration.

The two limits above remain, and LIO's silence is a third. A held write of the superblock or of the fence's copy can still land on a newer one, but only before the new owner has written any data.

### The owner's own sessions

The same loss needed no second host, and `status` gave no warning of it. An owner whose write is overdue goes on in its other session, and one that restarts replaces only the sessions that it logs in to. The held one stayed.
So each connection's first write now waits for the end of those too. That takes no login unless a write is unanswered or the daemon has restarted.

Two cases are left out. On LIO such a login can silence the portal for as long as any of the host's LUNs is stalled. And a session that serves other LUNs is spared if it answers a new ping: nothing holds it up, and tgt never answers a write that it has aborted.

At first such a session was spared unless it had been silent for 4 s. But a disk can log in again sooner, as after `disk set --copies`, and its held write then landed on newer data.
`a_host_ends_a_session_that_holds_its_write_although_another_lun_uses_it` has that case.

`an_owners_own_held_writes_do_not_land_on_a_lun_that_is_mapped_anew` in `lab/e2e` has the overdue write, and `crates/array/tests/iscsi_sessions.rs` has that and the restart.

## Attack on what is left

The three cases in which an owner writes without having ended a session were read again, for a way to prevent the loss or to see it. Nothing was built or run.

| idea | what stands in the way |
| --- | --- |
| TARGET COLD RESET, which needs no login under the old name | tgt answers that it is not supported. LIO first checks that the initiator may send it. And where it works, it cuts every initiator of that target, so it is no remedy for one host's death. |
| Keep the data in the log until the session has ended, and destage it again if the reservation was lost | Such a session may never be ended, so flash would fill, and one host's death would need an operator. |
| Wait for longer than a write can be held | A proxy can hold one for any time. |
| Look at the reservation after each read that misses | That shows a lost reservation, and not whether a write has landed. The newer data has left the log by then, and a detached disk has nobody to look. |
| Find the write by its contents | The volume is a plain image, so no sector has a version or a checksum. |
| Have the old owner list the blocks of each write beforehand | The new owner could keep just those in its log. But each batch of destage would need one more durable write, and those blocks would hold the log for as long as the session is listed. |
| Stop the disk when a login finds no reservation while a session is listed | See below. |

**Tandem cannot see the write, but an owner that runs could see the risk.** The last idea would turn a silent wrong answer into a stop, from that login on. It restores nothing, and does not cover a detached disk.
It would also stop such disks whenever a target that keeps no reservations restarts, although that restart has ended every session and made them safe. An initiator cannot tell the two apart, since a LUN can be mapped anew while its own path is down.
So one failure of a host, followed at any later time by a restart of the array, would need an operator for each disk. This stays a limit, and `status` warns of it for as long as it lasts.
