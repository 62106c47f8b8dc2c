# Fibre Channel, through the kernel's paths

## The problem

Tandem reached only iSCSI and Ceph, both from user space. Fibre Channel has no such initiator, so the kernel stands between Tandem and the array. It logs in again
by itself, queues commands while a path is down, and cannot be made to give one back. The iSCSI fence assumed the opposite of all three.

All results are from emulated machines, against Linux's LIO unless another target is named. No real adapter or array was tried.

## The interface

These experiments came first, a few runs each, with the kernel's iSCSI initiator and with FCoE.

| case | interface | result |
| --- | --- | --- |
| PREEMPT AND ABORT beside a write that is stalled in the target | SG_IO on a path | It waits. |
| | `IOC_PR` on dm-multipath | **It does not wait.** |
| A write is stuck on path 1. The host loses the disk, and regains it on path 2. | dm-multipath | It is sent again on path 2: **old over new**. |
| | SG_IO | It fails. |
| Writes queue on a dead path, which returns after a fence. | SG_IO | They are refused. |
| The same, after the reservation was released, or tgt restarted | SG_IO | **Old over new.** A unit attention stops only one. |
| A path changes its key beside its own stalled write. | SG_IO | **It does not wait.** |
| `kill -9` with a write out | `/dev/sdX` | Locks and sockets stay until the write ends. |
| | `/dev/sgN` | **Locks go at once.** |
| Another host resets the LUN. | SG_IO | **multipathd takes the unit attention.** |

So Tandem uses SG_IO on `/dev/sdX`, one path at a time. A first version sent commands from the daemon's own threads. When that daemon was killed it kept its ports and flash until its
write ended, and its successor could not start. It also needed `CAP_SYS_RAWIO`. Hence the carrier, which is a process for each session.

## The rules

| rule | where | the story that needs it, in `crates/array/tests/kernel.rs` |
| --- | --- | --- |
| 1. The reservation is Write Exclusive, and a change of path is a new fence. | `kernel/path.rs` | `one_that_the_fabric_holds` |
| 2. A path's lock lasts until the kernel has returned every command. | `carrier/lock.rs` | `one_that_has_yet_to_reach_the_kernel_on_the_only_path` |
| 3. A transport error is no answer, and ends the session. | `carrier/device.rs` | a unit test there |
| 4. A fence that has preempted no holder resets the LUN. | `kernel/fence.rs` | `a_first_fence_waits_for_one_that_has_no_key` |
| 5. APTPL and PREEMPT AND ABORT are required. | `kernel/fence.rs`, `lun/trial.rs` | `disk_add_refuses_a_target_that_lacks_what_the_fence_needs` |
| 6. A change of PRgeneration counts as a reset. | `lun/tenure.rs` | `a_flush_fails_once_the_target_may_have_restarted` |
| 7. Only a host itself can say that its queue is empty. | `kernel/host.rs` | `one_that_is_queued_on_a_dead_path` |
| 8. A writer without a key checks, under the lock, that there is no reservation. | `kernel/fence.rs` | `a_writer_without_a_key_stays_off_the_holders_path` |

Building them changed four things in the plan.

- **The lock comes before the look, and not before the first change.** A command that had read the keys and was then paused could otherwise register its lower key on what had become the holder's path. That replaces the holder's key, which must never fall.
- **Rule 4 covers a LUN with no reservation too.** It was meant for a host whose only path is the holder. But `disk add` writes without a key, so no PREEMPT AND ABORT waits for its write, and nobody can end its session as on iSCSI.
- **A new generation does not always end the token.** A taker that loses can register after the winner's fence, and the contract says that the winner can then write. So it is treated as a reset is on iSCSI, which ends a token only once that has sent a command.
- **A lock's file remembers an unanswered write.** The kernel deletes a path after `dev_loss_tmo`, and "each path has answered" would then be true of the others alone.

## One copy of the logic

The plan put a transport inside iSCSI's `Session`, which took 165 lines. That kept pairs, portals, initiator names and endings in the way of a transport that has none of them, so the seam is higher. `lun/` has everything but
logging in and the steps of taking the reservation, and `Transport` has those. The 162 tests of iSCSI passed unchanged after the move.

## The rig

The experiments used three guests and an Ethernet hub outside them. The tests use one guest, in which the target and up to four hosts have FCoE ports on two bridges. A mount namespace gives each host its own paths and locks.
Clients and daemons run outside at full speed, since all that they need of a host is its carrier's socket. The price is that the target cannot be restarted alone, so a test can only destroy its backstore and restore that.

The first load test cut FCoE links at random moments, and hung. I guessed that PREEMPT AND ABORT was waiting for a write whose data had been cut off, and `sg_persist` showed that it does not.
The guest's stacks had the answer: `tcm_fc` keeps such a write for ever, and its logout (`ft_prlo`) waits for it while holding libfc's locks. Every later LOGICAL UNIT RESET times out too, which `sg_raw` and `sg_reset` show without Tandem.
So on FCoE the load test freezes the carrier, cuts the link between two commands, and lets the next ones queue. Cuts and silences in mid-write were played on the kernel's iSCSI, whose target survives them, until such paths were refused.

The guest that is adopted runs outside the rig, on a loop device over the LUN's file, for which sysfs is made to show the WWID. So no test has a QEMU on a real multipath map.

Suspending the target's drive proves nothing about a fence, because the fence's own read of the mark waits too. The tests hold up only the old write, in QEMU's `pwrite`.

## Results

Rules 2, 4, 6 and 8 were each taken out once, and the story that the table names failed each time. The others were not.

These are single runs of the load test, with eight guests, on a busy machine. No request failed or was wrong. They say little of real hardware.

| transport | policy | faults | longest wait |
| --- | --- | --- | --- |
| FCoE | write-back | four cut links, two killed carriers | 2.6 s |
| FCoE | write-through | a cut link, a killed carrier | 3.7 s |
| the kernel's iSCSI | write-back | three cuts, a silence, two killed carriers | 17.0 s |
| the kernel's iSCSI | write-through | a cut, a silence | 16.9 s |

A silence costs the `array_deadline` of 15 s.

## What an independent test found

Each story ran once, on the rig, against LIO on Linux 6.1.

1. **Old over new on the kernel's iSCSI.** A write stalls in the target's drive, and then its link flaps. LIO marks a closed connection's commands `CMD_T_FABRIC_STOP`, and PREEMPT AND ABORT skips those.
   So the fence returns, and the old write lands later. It also happened with real daemons, once the takeover was delayed by 5 s. Without the flap the fence waited. On FCoE it waited in both cases.
2. **Old over new on FCoE, if a port sees the LUN under two numbers.** A lock was named by H:C:T:L, but a reservation belongs to the pair of ports, H:C:T.
   The host regained the LUN through the second number while the first one's carrier still had a write. The same story with one number passed.
3. **"A change takes effect at once" was false** of `/etc/tandem/luns`. The list was read only when a session began, and an open carrier wrote on after its LUN had left it.

These held: a backstore that was destroyed and restored from its APTPL file with a stale write queued (without the file the write lands, as the manual warns),
four migrations with real daemons (one with the source's link cut; the longest wait was 1.9 s), and two LUNs with independent fences.

### What was changed

1. A carrier refuses a path that has no `rport-` above it in sysfs. There is no switch, so the two load tests and the stories of held writes that ran on the kernel's iSCSI have gone.
2. A lock is named by its pair of ports, and a carrier lists one path for each pair.
3. The manual now says when the list is read. Reading it all the time would let an editor that empties the file for a moment end every session.

### The load test's replaced fault is less strict

A second reader judged the cut between two commands. Its reason is credible and it should stay, but it is not as strict as the fault that it replaced.
It waits until no command is in the kernel, so no Fibre Channel command is ever cut. The kernel's iSCSI shares neither FC's initiator nor its target's teardown, and the first finding shows that they differ.
The iSCSI load test never checked that a write was in flight at a cut. The stories of stalled writes had been taken off that transport, and that is where the loss lay.
The FCoE stories stall for only 3 s, and the kernel gives up a waiting fence at about 5.5 s (host status 0Bh). So it is not shown that every promise holds on FCoE.

## The hangs

On FCoE, some stories had no fence 90 s after a write's stall in the target had ended. Both causes are in Linux's FCoE target, `tcm_fc`, as of 6.1.197. Each row is one run, with the guest's kernel stacks.

| story | result | where the target waits |
| --- | --- | --- |
| A stall of about 20 s, with the link down or flapping | The fence returns when the stall ends. | |
| A stall of 145 s, with the link up or down | No fence returns afterwards. | `target_put_cmd_and_wait`, under PREEMPT AND ABORT. Every LOGICAL UNIT RESET queues behind it. |
| The same two, with `emulate_tas` set to 0 | The first fence after the stall returns. | |
| A cut between a write's command and its data | Fences return while the link is down. Once it is back, none does. | `target_wait_for_cmds`, under `ft_prlo` |

**A write whose exchange has been aborted is never freed.** That happens when the initiator gives the write up after two minutes. `ft_queue_status` then returns early, without dropping the reference that it otherwise drops.
A fence aborts another port's command by sending it a status, if `emulate_tas` is on, and waits for the last reference. With `emulate_tas` off it takes another way, which drops that reference. By the code, such a write still leaks if
its stall ends before any fence has come. It then holds up no fence, but does hold up its port's next logout.

**A write whose data never comes is never ended.** `ft_recv_seq` only notes that its exchange has failed. The port's logout waits for it with libfc's lock of that port held, and the port's next frames block the threads that receive
all FCoE frames. On the rig the initiators share those threads, so both fabrics stop. No command of an initiator reaches that write, so only a restart of the target's machine helps.

The wrong guess was that Tandem's fence could avoid these. It must wait for a stalled write, and PREEMPT AND ABORT and the reset wait in the same function.

`a_write_that_is_cut_before_its_data_holds_up_no_fence_and_never_lands` and `fibre_channel_fences_return_after_a_long_stall…` in `crates/array/tests/kernel.rs` play the last two rows.

On the kernel's iSCSI, before it was refused, the test of stalled writes hung in its first story, in the one run that was made. The stalled write had been let go, and LIO later dropped the taker's
connection for not answering a ping. The cause was not found. The same story passes on FCoE.

## Whether to release it

It is in 0.6.0, as experimental. No stale write has landed on FCoE, and what is open is a fence that does not return, which stops a disk and loses nothing. `scsi://` must be asked for by name, so no other site is exposed to it.
It should stay experimental until a real adapter has been tried.
