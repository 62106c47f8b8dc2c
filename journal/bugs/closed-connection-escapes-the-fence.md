# A closed connection's write escapes the fence on LIO

It lost acknowledged data on `iscsi://`, and 0.5.0 has it. This page tells the first fix, which 0.6.0 has, and which went on without proof in several cases.
[Waiting for proof](../waiting-for-old-sessions.md) has replaced that fix's rules, and says what is still open.

## The story

A destage stalls in the target's drive. The guest overwrites that block, and the write is acknowledged. The connection closes, because the owner is killed or its link flaps.
The next fence comes some seconds later, from another host or from the same one, and its owner drains. Then the stall ends, and both the LUN and the guest have the old data.

## The cause

All names are from `drivers/target` of Linux 6.1.197.

`iscsit_release_commands_from_conn` marks a closed connection's commands `CMD_T_FABRIC_STOP`. `__target_check_io_state` skips those, for PREEMPT AND ABORT and for LOGICAL UNIT RESET.
The target's stacks show `iscsit_close_connection` in `__transport_wait_for_tasks`, while the fence returns in 0.1 to 0.3 s.

A login under the same name and ISID does wait for the write (`iscsi_check_for_session_reinstatement`). It searches only its own portal group, and only after it has been admitted.
It holds that group's `np_login_sem` meanwhile. So every portal of the group takes connections and answers no login, from any host, until the write has landed.

Earlier tests missed it, because a suspended drive also holds up the fence's read of the mark.

## The first runs

All ran at fe2ba0a5 on an emulated LIO of Linux 6.1, with two portals in separate groups.

| run | result |
| --- | --- |
| real daemons, with etcd paused for about 5 s to delay the takeover | old data in 2 of 2, and in 1 of 1 on 0.5.0 |
| the same without the pause | old data in 1 of 4, and in 0 of 1 on 0.5.0. In the two passing runs that have stacks, the PREEMPT came first and waited. |
| control: the owner lives, so its connection stays open | passed, once |
| the array's client alone | old data, once. Its control, which keeps the connection open, passed once. |

## The search for one command

A command that waited for every older write would need no names and no portals. There is none. Only the first row was run, and the others follow from the source.

| idea | why it fails |
| --- | --- |
| an ORDERED command after the fence | It waits, but LIO had not answered it 50 s after the stall ended. `target_cmd_interrupted` ends a stopped or aborted command without `transport_complete_task_attr`, so the device's count `non_ordered` never returns to zero. Every later command to the LUN then queues behind the ORDERED one. |
| LOGICAL UNIT RESET | It skips the same commands. |
| SYNCHRONIZE CACHE, or a read of the block | Neither is ordered behind a write that the drive has not completed. |
| COMPARE AND WRITE | Its lock, `caw_sem`, excludes only others of its kind. |
| READ FULL STATUS | It shows registrations, which outlive their sessions. |
| RESERVE (6), which LIO releases only once its session has gone | It cannot be held beside a persistent reservation, and a reset releases it. |
| error recovery level 2, where a lost connection's commands can still be aborted | It is off by default on LIO. |
| a login with the old session's TSIH, to ask whether it exists | It too needs the session's own group, and it skips a session that is being ended. |
| keeping the records that were in flight, and writing them again afterwards | Nothing says when "afterwards" is. A write that was never sent looks like one that is still stalled. So this needs the same login, and only postpones the wait until the flash is full. |

## The fix

There was one rule. Before a token's first data write on LIO, every name that may have a closed connection is logged in at every portal that is not down. A portal that takes connections and answers no login is not down.
Reads and writes to flash do not wait.

| case | what closes it | test in `iscsi_closed.rs` |
| --- | --- | --- |
| a dead owner | its six names are ended | `…of_a_closed_connection_on_lio` |
| the owner's earlier run | the same, for its own names | `…of_the_owners_earlier_run_on_lio` |
| the owner's broken session | each name that was closed with a write unanswered is ended. A session that answers a ping after the fence was still open at the fence, and is spared. | `…of_the_owners_broken_session_on_lio` |
| a portal that another taker has silenced, or the old owner's own new login | silence means wait, whoever caused it | `…that_another_taker_has_silenced` |
| a portal that is down, in a group that has another | the login at the other waits | `…if_its_group_has_another` |
| a disk with no identity on record | the host asks for it at each fence | `…has_no_identity_on_record` |

A host must not end its own present session. So it notes the `TargetPortalGroupTag` of each login, and does not log a name in twice in one group.

Without the fix, the last five tests failed, once each: the ending returned beside the stalled write. `lab/e2e/tests/arrays/closed_connections.rs` has the first three stories with real daemons. Before this fix, the restart and the flap failed there too, once each.

### The wrong turns

The first fix covered only a dead owner. It also took any failure but silence for a refusal, and wrote. A trial that a slow target had not finished in 4 s was one such. Now those mean wait.
And it forgot that a portal was silent as soon as another ending could not connect there, which is how a long stall ends up.

That fix counted a portal that was silent from the start as down, because `an_owner_paused_in_mid_destage_on_one_path_cannot_change_the_lun_after_a_takeover_on_the_other` required destage to go on beside a relay that takes connections and passes nothing on.
But that is exactly what a group looks like while it waits for a stalled write, so the test required the loss. It now requires that the guest is served, that destage waits, and that it goes on once that path hangs up. The old owner's session is still never ended in it.

### A stalled write of the counter

A tester stalled a write of the counter's sector in place of a data write. The whole superblock was exempt from the wait, so the next owner raised the counter, and the stalled write then put the old one back.
The disk stopped, saying that its volume had gone back in time. That happened after a takeover and after a link's flap, in one run each. No data was lost.

The counter now waits as data does. The test is `a_killed_owners_stalled_counter_does_not_pass_for_a_roll_back_on_lio`.

The guess was that this costs nothing, since the counter is written beside a write that waits too. A second tester showed otherwise, in two runs of two. While stamps are refused, `finish_stamp` writes the counter inside `keep_superblock`, so no superblock is written and a new mirror never counts.
It took a slot that refuses writes, a silent portal, and the deaths of an owner and two mirrors to hold a guest's write. That is still open. `finish_stamp` could finish with `Mark::Nothing` while the counter would wait.

The superblock's two slots are still exempt, because a takeover or a migration must write one before it serves. By the code, a stalled write of a slot can land on a newer one and stop the disk in the same way. One run each with a flap and a takeover did not show that, probably because the other slot kept the newer stamp.

### What it costs

- One stalled LUN delays the destage of the other disks that its host had on that target. A write-through disk's guest waits with it.
- A portal that takes connections and never answers, such as a proxy that has hung, holds up destage after a takeover, a restart or a broken connection. That lasts until it answers, refuses connections, or is taken away.
- A portal that takes no connection delays the first write by 2.5 s.

A path that hangs under a running owner holds up nothing more than that. The owner has seen its session's pings go unanswered, which no ending causes, so it counts that portal as down until it answers.

## What 0.6.0 left open

Each needs a write that is stalled in LIO's drive when its connection closes, and that is still stalled after the next fence and the next write of that block.

- **No portal of that connection's group can be reached.** A target with all its portals in one group does not have this case. Two silenced groups pass for such a one. One has had its queue of 256 connections filled with waiting logins before this host first came. The other is behind a path that hung under this owner, and was silenced by another login before the owner saw it answer again. Neither was run.
- **LIO no longer admits the old owner's name there**, because its access list or its password was changed after it had logged in.

Two tests showed the old data landing in both. No initiator can tell either from a target on which nothing is stalled: only a login that the session's own group has admitted looks for it.
The one safe answer is to wait for that group. Then the failure of one path would stop destage, and so would a dead host's removal from the access list.
An owner does know which of its own writes were unanswered. It could log those blocks again until that group answers, and destage the rest. That would not help a successor, and it has not been tried.

The superblock and the mark are written without this wait. A stalled write of either can therefore put an older one back, until its next write. That was not run.

LIO is recognised by the company number in a LUN's identity, 001405h. A site that has changed `wwn/company_id` gets the treatment of other targets, which is one portal.

## Fibre Channel

`scsi://` does not have this hole, by the source. Only the iSCSI target sets `CMD_T_FABRIC_STOP`. `tcm_fc`, `tcm_qla2xxx` and `efct` all call `transport_generic_free_cmd` without its wait, so a closed session's commands can still be aborted, and the fence waits for them.
On FCoE no fence returned beside a stalled write, with the link flapping or staying down. The kernel's iSCSI initiator did lose the data, and `scsi://` refuses such paths.
