# A closed connection's write escapes the fence on LIO

It loses acknowledged data on `iscsi://`, and 0.5.0 has it too. It is fixed for a takeover, and [some cases are **still open**](#still-open).

## The story

A destage stalls in the target's drive. The guest overwrites that block, and the write is acknowledged. The owner is killed, so its connection closes.
Another host fences 4 s or more later, and drains. Then the stall ends, and both the LUN and the guest have the old data.

## The cause

LIO marks a closed connection's commands `CMD_T_FABRIC_STOP`, and `__target_check_io_state` skips those for PREEMPT AND ABORT. By the source, it does so for LOGICAL UNIT RESET too.
The target's stacks show `iscsit_close_connection` in `__transport_wait_for_tasks`, while the fence returns in 0.1 to 0.3 s. Only a login that reinstates the session at its own portal waits for the write.
A new owner made such logins at one portal only, and took 4 s of LIO's silence for leave to write.

Earlier tests missed it, because a suspended drive also holds up the fence's read of the mark.

## The runs

All ran at fe2ba0a5 on an emulated LIO of Linux 6.1, with two portals in separate groups.

| run | result |
| --- | --- |
| real daemons, with etcd paused for about 5 s to delay the takeover | old data in 2 of 2, and in 1 of 1 on 0.5.0 |
| the same without the pause | old data in 1 of 4, and in 0 of 1 on 0.5.0. In the two passing runs that have stacks, the PREEMPT came first and waited. |
| control: the owner lives, so its connection stays open | passed, once |
| the array's client alone | old data, once. Its control, which keeps the connection open, passed once. |

## The fixes tried

| try | result |
| --- | --- |
| One ORDERED command after the fence. | It waits, but LIO had not answered it 50 s after the stall ended. |
| The test itself ends the old owner's sessions at every portal before it writes, and takes silence for a reason to wait. | It waited out a stall of 40 s, and passed. One stalled LUN then delays its neighbours' destage, and a portal that is down remains a hole. |

## The fix

On LIO, `Endings::end_before_writing` goes to every portal that takes a TCP connection. If one is silent for an ending's login, or the taker's own portal for a login under the taker's own name, the ending fails and the owner tries again.
A portal that refuses connections, hangs up on them or takes none for 4 s is down, and is passed over. The last does not count for one that has already been silent, since the waiting logins may have filled its queue.

The test is `new_data_waits_for_a_stalled_write_of_a_closed_connection_on_lio`. The test of a portal that answers no login had required that writes go on, which was the bug. It now requires that they wait, and go on once that portal is down.

The first form also waited for any other portal that takes connections and answers no login. That covers a second taker, but a hung portal then holds up destage after every takeover, and nothing tells the two apart.
`an_owner_paused_in_mid_destage_on_one_path_cannot_change_the_lun_after_a_takeover_on_the_other` requires that it does not, and did not finish. So a portal that has answered the taker nothing counts as down.
One that hangs in the middle of an ending still holds up destage, until it is restarted or taken away.

## Still open

Each needs a write that is stalled in LIO's drive when its connection closes.

- Another host's ending has already silenced the old owner's portal, and the taker has fenced through another. That can happen when a dead host's disks go to several hosts. It was not run.
- The old owner's portal is down for the taker, or LIO refuses the old owner's name, as with a CHAP secret for each host. Waiting would make a fail-over need an operator. Neither was run.
- The session is the owner's own: that of its earlier run after a restart, or one that broke. On LIO an owner does not end those before it writes, and its next login may go to another portal. This follows from the code, and was not run.
- The disk has no identity on record, because 0.2.0 added it. The identity is what shows that a target is LIO. A first form of the test had none, and its ending returned beside the stalled write.
