# A guest that resets its device in a migration that has lost its relay has no mark

A relay that is killed in a migration [now has an heir](#a-will-for-the-relay), so QEMU keeps its log and no mark is needed. This is still open where the connection closes all the same:
if the relay's [spare](#a-spare-and-a-will-that-outlasts-its-heir) is killed too, and neither a daemon nor systemd has the will.

The mark then fails if the device is stopped at the switch-over, or has had no request since its reset. It also fails [for a legacy driver, and if the destination has lost a relay too](#attack).

## How it showed

A guest read its disk in mid-migration, lost its relay, and reset the device. The destination let it run without the data that it had read.
It was found by reading. A Linux guest then showed it on QEMU 7.2 and 10.0, by unbinding the disk's driver, whether or not it bound it again.
A reboot is harmless, since the guest then relies on nothing in its memory.

Who found it was not recorded.

## Cause

The mark is in the rings, and a reset replaces them. If QEMU reconnected, the new relay asked for all memory to be sent again, but tagged the new rings as idle. If that relay was killed too, they passed.
If QEMU did not reconnect, the new rings had no mark at all.

## Fix

A relay that joins a migration gives no tag to a device that is starting for the first time since a reset. So the case with two kills is held.

A relay also signs each new ring, by setting the length in the used ring's first entry, which is not yet published. A request that completes leaves a length there too.
So a ring that has a request and no length was made while there was no relay. Linux reads the partition table as soon as it has a disk, so a driver that is loaded again has such a ring.

The destination holds such a guest, but only at the first start of a device that its QEMU has just created. QEMU reads the disk's size then, and not when it reconnects.
A guest that starts that device itself has made no request yet, so this one has come from another QEMU. A legacy driver may make a request first, and is exempt.

## What is left, and why

This section and the next are about a connection that has closed.

Take two migrations in which the guest reads its disk, the source's daemon is killed, and the guest unloads its driver. In the first the relay lives. Its memory is whole, and the guest must run at the destination.
In the second the relay is killed with the daemon, and the guest must not run. A fix has to act at one of the two hosts.

- **At the source,** no process of Tandem's is left. QEMU drops the log when the socket closes, and [goes on](killed-relay-fails-migration.md).
  A daemon that returns cannot mend that either, because QEMU gives a stopped device no log in which to ask for all memory again.
- **At the destination,** QEMU sends its back end nothing between creating a stopped device and running the guest. So the last reply that could be withheld is given before the migration begins,
  when the two cases are still the same.

| also weighed | why not |
| --- | --- |
| The destination asks the source whether a relay was lost | The source is silent in both cases, and QEMU does not wait for the answer |
| It asks when the driver is loaded again | The guest has run by then. And a guest that is started afresh there because its source has died looks the same, and must get its disk |
| The destination stops its QEMU when the source falls silent, with half a message on the back end's channel | That also stops the first case, and is a race that the switch-over can win |
| The relay leaves its own end of the socket unread in QEMU's, so that it never closes | No later daemon could take it back or close it. The disk would hang, and QEMU would abort if the migration was then cancelled |
| A mark outside the rings | All other memory is the guest's. The device's configuration is migrated and survives a reset, but QEMU never shows it to the destination's back end |

These follow from QEMU's source, and none was built. What was built is [to keep the socket open](#a-will-for-the-relay) in the daemon and in systemd.

New rings with no request are the same case, since the guest could as well have started them just after the switch-over. So is an unplugged disk, which the destination does not have at all.

## Having the destination refuse

The idea was for the destination to refuse any migration during which the source's relay was replaced. Before building a way to tell it so, its best case was tried with real guests.
A proxy on the destination's socket (`lab/python/vhost_tap.py`) acted at the very moment of the kill, which no real destination could beat. Each cell is one run.

| the destination | QEMU 7.2 | QEMU 10.0 |
| --- | --- | --- |
| hangs up on its QEMU, and lets it connect no more (`refuse`) | The migration completed 0.21 s after the kill, and the guest ran on stale memory. | The same, after 0.44 s. |
| sends half a message on the back end's channel (`stall`) | The migration was still active after 30 s, and the source's guest ran on. | The same. |

So a refusal does nothing: QEMU runs a guest whose device is stopped whether or not it has a back end. A stall works, but only if it comes before the switch-over, and it was not built for two reasons.

- **It is a race.** In the first row the guest unloaded its driver and was running elsewhere within 0.21 s. A destination takes 0.5 s to call its source silent, and a stall that comes late freezes a guest whose source has already stopped.
- **Silence is all that it has to go on** when the daemon is killed with its relay. It would therefore also stall every migration away from a daemon that has merely died, which works today and is the way off a host whose daemon will not start.

## A will for the relay

QEMU drops its log only when the socket closes, so the socket must outlive the relay, together with the state that is needed to answer on it.

While QEMU logs, the relay keeps a will: one packet, with the messages that would set the device up again and copies of every descriptor. The packet lies unread in a socket pair, called the safe.
The daemon has the safe's reading end, and stores it in systemd with `FDPOLL=0`. The relay replaces the will without help from either, so it stays right while the daemon is paused or dead.
When the writing end closes with a will inside, the daemon, or the next one, gives the safe to a live relay. The code is in `will.rs` and `keeper.rs`, in `crates/frontend/src/vhost_user/relay`.

The first plan was for the heir to connect to the daemon afresh. It could then have told QEMU that a ring had stopped while the daemon still served the old connection.
So the will holds the daemon's socket too. A live daemon never sees the connection end, and the heir finds a dead one as any relay does.

The known issue's script was also run with its source's daemon under systemd 252, once plain and once with `reload legacy`, on each of QEMU 7.2 and 10.0.
In all four runs the guest's unloading waited for the next daemon, the destination's guest had the right data, and the safe left the store afterwards.
The unit had the package's `Type`, `Restart`, `KillMode` and descriptor store, under a user's manager, with `RestartSec=3s`. The package's own unit was not run.

### What the will leaves

This list, and the readings after it, are from before [the spare](#a-spare-and-a-will-that-outlasts-its-heir).

- **No systemd, and both processes killed.** Nothing is left to hold the safe. A third process of Tandem's would only ask for one more kill.
- **An heir that dies as it takes over.** It has taken the will, and has yet to map the guest's memory and write its own. That takes two kills in quick succession.
  To peek at the will would need a lock between heirs, and both the old safe and the new would hold one for a moment.
- **A relay that died with a message in hand** was a third gap, [now closed](#a-message-in-hand).
- **A migration that begins while the daemon is dead** gets no will, since nobody takes the safe. This follows from the code, and was not run.
- **`systemctl stop`** empties the store, and so does a daemon that starts afresh. A relay that is killed after that has no heir.

### Other ways

These were weighed against QEMU's source, mostly that of 10.0.2, and not built. What is said of libvirt was not checked against its source.

| idea | what stands in the way |
| --- | --- |
| `-object dbus-vmstate`, whose helper must be there at the switch-over | It does fail the migration if the helper is dead. But the object must be in the source's QEMU, and libvirt lets a hook change a definition only as a guest arrives or is restored. So every guest would need an edit. And `dbus_vmstate_complete` connects to the bus once, so after a restart of the bus no migration of that guest succeeds until the object is replaced |
| The hook or the daemon cancels the migration | libvirt calls no hook between the start of a migration and the guest's running at the destination. The daemon is dead in the case that is left, and a live one has the will |
| Replies that are written in advance, with the relay's own end left unread among them | QEMU would hold the socket open itself, and get through the device's stop. But a live relay could then not make it wait for the requests in flight |
| Make QEMU collect the log before each read completes | It collects as the migration asks, as the device stops, and as the log changes size. No message from a back end causes any of those |

### What the will costs

Only a migration's source writes wills, two for each message that has a reply. Requests never pass through the relay, and cost no more.
These are medians of 500 round trips of `GET_FEATURES` from a Python client, in one run of a development build on a loaded machine. A switch-over takes one or two round trips for each queue.

| queues | with no will, µs | with one, µs |
| --- | --- | --- |
| 2 | 59 | 49 |
| 8 | 57 | 88 |
| 64 | 56 | 513 |

If both processes are killed under systemd, QEMU waits at its next message until a daemon has started a relay. That comes before the daemon needs etcd. Before, such a migration went on, and its guest was held at the destination.
Release 0.5.0 does not open a safe. If it is the next daemon after both were killed, QEMU waits until the unit is stopped.

### A second reading

A second reader, a model that had not written the will, agrees that the first gap cannot reasonably be closed, and does not agree about the second.

**With no systemd and both processes killed,** some live process must hold the socket, and only QEMU is left. It keeps the in-flight region's descriptor, but maps it, so that cannot be a safe.
Holding each read until QEMU has collected its bit from the log would need no holder, but would stall the guest's reads for a whole pass over its memory. What remains is the supervisor's job.
The daemon asks it only for `FDSTORE` and `LISTEN_FDS`, so any supervisor that offers those closes this gap.

**A message in hand can be covered,** because the kernel can keep both facts that the heir lacks. These two steps were tried on a socket pair, and not in the relay:

| what the heir must know | how |
| --- | --- |
| whether a message was read | Peek at it with `SO_PEEK_OFF`, put it in the will, and then read it. The socket's offset is the message's length until that read, and 0 after it. |
| whether a reply was sent | Put it in a pipe that the will holds, and `splice` it to the socket. It is then either in the pipe or sent. |

A message with descriptors cannot be spliced, so it would need the count of `sendmmsg` in shared memory. A will would also have to be replaced with no moment in which there is none.
That is a rewrite of the relay's loop, and a relay that crashes on a message must still have no heir. The relay is in that gap only while it handles a message, but a guest that unloads its driver causes such messages itself.

### A message in hand

The relay used to revoke its will before it read a message. It now peeks at the message, works out what follows, and writes a will with the new state and two duties: to take the message off its socket, and to send one packet.
Only then does it drop the old will, and do them. An heir takes the last will, and does the duties that are left.

| question | options | chosen, and why |
| --- | --- | --- |
| How does the heir know what was done? | `SO_PEEK_OFF` and a pipe, or the counts that `recvmmsg` and `sendmmsg` store. | The counts, in a small file that each will has (`receipts.rs`). The offset cannot tell a message that is still unread from a peek at the next, and a pipe carries no descriptors. |
| Which state does the will have? | That before the message, or that after it. | After it. An heir that handled a finished stop again would write a mark into rings that the guest had freed. |
| What if the heir only held the socket open? | | That needs no receipts, but QEMU would hang for good where it mostly reconnects. |
| What of the hand-over to the next daemon? | | The will says that one is under way, and its receipt whether the socket was sent. If not, the heir answers nothing until it has handed over itself, since that daemon may be serving the rings. |
| What of a message that kills relays? | | The will counts deaths with a message waiting, and the ninth heir closes the connection. A panic still revokes the will. |
| What of a message that comes in pieces? | | The relay revokes its will and reads, as before. QEMU and the daemon send each message whole. |

The first version gave a message the descriptors of a later one. A peek goes on through the queue to the first buffer that has descriptors, even when it has no room for another byte.
The test with replies to every message passed, and the hand-over, which sends many at once, hung. The relay now peeks at one byte more than the message: if it gets that byte, the descriptors are another's.

With two queues, a round trip of `GET_FEATURES` during a migration took 318, 219 and 280 µs, against 109, 155 and 107 µs before. Each is the median of 2,000, run alternately, with a development build on an overloaded machine.

The first gap was tried again on paper. QEMU maps the in-flight region's descriptor and keeps it, and an `io_uring` can be mapped and can hold a socket. But the next daemon would need `pidfd_getfd` on a tenant's QEMU to get it back, and so the right to trace it. That was not built.

### A third reading

Another model, which had written none of this, agrees about the first gap. It does not agree that the heir's gap must stay, since nobody has tried to close it.
The heir could peek at the will under a POSIX lock on its file of receipts, and have the kernel record the sending of its own will there, as a hand-over does. That has not been built.

## A spare, and a will that outlasts its heir

The first gap was defended by saying that a third process would only ask for one more kill. But two of the other gaps took just one kill, of a relay whose daemon was down or stopped, and a third process closes those too.

So a relay now starts a spare for each safe (`spare.rs`). It is the same program, and only waits for the safe to hang up. If the will is still there a second later, the spare becomes that connection's relay, and starts a spare of its own.
It waits that second because a daemon's relay is the better heir: it can give its new safe to systemd. Either heir is correct. The relay kills its spare when logging ends, so a VMM cannot make them pile up.

The heir's gap is closed as the third reader proposed. An heir peeks at the will, and locks its file of receipts. The kernel records the sending of the heir's own will in that file, and only then does the old one go.
A later heir discards a will that has such a record, so no two relays carry one connection on. The file also counts heirs, and the ninth gives up.

| case, on QEMU 7.2 with no systemd | before | now |
| --- | --- | --- |
| The known issue's script, which killed the daemon and the relay | The guest ran with wrong data. | It ran with the right data. The migration ended 1.22 s after the kill, against 0.21 s. |
| `killed_relay_fails_migration`, with the same kills | The guest was refused. | It was not refused. |

The cost is one idle process for each vhost-user disk of a guest that is migrating away. Its start was not timed.

**What is left** is to kill the relay and its spare within a second, while no daemon and no systemd has the safe. `pkill -9 tandem` does that on a host without systemd. Both scripts now kill the spare too, and still show their bugs.
Nothing of Tandem's is then alive at the source, so [the arguments above](#what-is-left-and-why) stand. Three ways to trade that for a wait or a refusal were weighed again, and not built:

| way | why not |
| --- | --- |
| Offer no dirty log without a supervisor's store | QEMU would refuse every migration on such a host, and the manual of 0.6.0 allows any supervisor. |
| Without a store, answer a read only once QEMU has collected its pages | Every read of every such migration would wait for a pass over memory. |
| Leave the socket's own end unread in QEMU's | The source's QEMU would hang for good, even in the usual case, where the mark holds the copy and the source goes on. |

## Test

`fuzz/fuzz_targets/relay_will.rs` gives an heir damaged wills.

`crates/frontend/tests/frontend/killed_relay.rs` kills a relay 40 times among a VMM's messages, and 40 times as it hands over. Each test failed in three runs of three before the receipts.
It also kills 40 heirs as they take over, and a relay and then its spare while no daemon runs.

`lab/e2e/tests/guests/relay_killed_in_migration.rs` tests the will with real guests, and plays systemd itself. The mark has
`a_device_that_was_reset_while_its_migration_had_no_relay_does_not_pass_as_idle` and `a_guest_that_arrives_with_a_request_on_rings_that_no_relay_has_seen_is_held`, in `crates/frontend/tests/frontend/vhost_relay.rs`.
`a_guest_can_leave_a_dead_daemon_with_the_first_request_of_a_ring` shows what the signature is for.

`lab/known-issues/reset_device_loses_its_mark.py` shows what is left, with a real guest. The arguments `refuse` and `stall` repeat the trial above. With the argument `reload` that guest is held on both QEMUs, and goes on at its source with the right data.

## Cost

A device that first starts in mid-migration, and then loses its relay, holds its guest even if it was idle.

A guest that reboots or loads its driver while its host has no relay, and is then migrated away, is held although it may have lost nothing. It can be started afresh at the destination.
It may have to be, if QEMU has started another of its disks first, because that disk has then moved.
Earlier builds sign no ring, so a guest that leaves one with the very first request of a queue unanswered is held too, and must be migrated again.

## Attack

Two guests that had loaded their drivers again before the switch-over still ran on incomplete memory, on QEMU 7.2 and 10.0. The script shows them with `reload legacy` and `reload reconnect`.
The relay gets the same messages and finds the same rings for an honest guest, which it would hold for good, with no source to go back to. So no fix was built.

| the guest that runs | the honest guest that looks the same |
| --- | --- |
| Its driver is a legacy one. | It was migrated while its device was stopped, and its legacy driver then starts that device by making a request. Nothing has failed. |
| The destination's relay was killed too, after its QEMU had started. That QEMU does not read the size again. | It runs at the destination already, and loaded its driver while that host had no relay. |

If only the destination's daemon was killed and started again, the guest was held, and went on at its source with the right data.

No honest guest was held on either QEMU, with line interrupts or with a legacy device. It arrived under a daemon that was dead or paused, and was saved to a file and restored. On 10.0 it also lost the destination's
relay before and as it arrived. On 7.2 it was not held when it arrived with no relay, but [its disk hung](stopped-device-never-reconnects.md).
