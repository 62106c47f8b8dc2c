# Fencing with SCSI reservations

## The problem

The protocol wants a fence that only rises. SCSI gives a set of keys with no order: any session may register, and any
registered session may preempt any other. A stale owner that simply reconnects takes the LUN back. There is no
compare-and-swap either, and a taker can pause between any two commands.

## The order

The key is the token: a tag byte, the epoch, the connection number. Three procedures ran against a model of a LUN, with four
takers that race, pause and die between commands. They are all in `crates/array/src/scsi/reservation/tests.rs`, where the
two losers show that the check can fail.

| procedure | runs, of 100,000, that break a promise |
| --- | --- |
| read the keys, register, preempt whoever holds the reservation | 34,332 |
| register, read the keys, preempt lower keys by name; a loser unregisters | 266 |
| the same, but a loser leaves its key | 0 |

The first fails when a higher taker finishes during the pause after the read. The second fails because the loser may have
preempted the old owner already. Its key then carries the reservation, and giving it up opens the LUN to everyone. Keys left
behind cost little: a look before registering keeps most losers from adding one, and the next taker removes the rest.

## The type of reservation

| type | for | against |
| --- | --- | --- |
| registrants only | usual in clusters | registering is enough to write, so a stale host unfences itself |
| Exclusive Access | stops stale reads too | no backup can read the LUN |
| Write Exclusive (chosen) | backups work | a fenced session can still read and flush |

So each read and flush is followed by READ RESERVATION. A reservation that has been lost never returns to a session, so
holding it afterwards proves that it was held throughout. That is one more round trip, which the target answers from memory.
Its cost has not been measured on a real array.

## Targets that forget

tgt rejects APTPL, so after a restart its LUN has no keys. An owner that slept through a takeover would see a broken
connection, fence with its next connection number, and win. Asking etcd first only narrows the gap, and would put etcd on the
path of an array's restart. Instead the taker, once it holds the reservation, reads and rewrites one sector past the journal,
and stops if that holds a higher key. It costs a read and a durable write for each fence, and needs room on the LUN.
That sector [proved not to be enough](bugs/forged-fence-lets-stale-owner-in.md), so a taker that finds no key now asks etcd too, and goes on in the same session.

## Wrong guesses

- *A new ISID makes a new initiator.* On tgt it does. LIO treats a session as unregistered while another with the same
  name holds the reservation, so every PREEMPT in the first run there was a conflict. The alternatives were a name for each session,
  which no access list can cover, or reusing the ISID, which lets a session inherit a reservation that it did not take. A
  machine now has two names, and tries the second when the first is turned down.
- *PREEMPT AND ABORT aborts only the loser's commands.* With four takers racing on LIO, the highest one got TASK ABORTED.
  The commands of a fence are safe to repeat, and now are.
- *Pausing an owner during a drain tests the fence.* That test also passed with reservations taken out of the client.
  It now holds the owner's writes in a relay until the new owner has drained, and fails without them.

## What is left

Without ABORT, a write already inside the target can land late, so a taker there [resets the LUN](bugs/slow-write-outlives-plain-preempt.md) and waits. That is
known to work only on tgt.

## Logins and resets

This is how 0.6.0 behaves, in more detail than [san.md](../docs/san.md) needs.

A login reads the LUN before it registers, so it waits while the drive is stalled. If the holder of the reservation has not finished its own login
within a second, its PREEMPT AND ABORT may still be waiting for a slow write. The taker then sends LOGICAL UNIT RESET first, and waits for the answer.
A host with several LUNs on the target also does that if it has a command to the LUN unanswered, and always on LIO, where a PREEMPT AND ABORT that waits holds up its whole session.
Other initiators that read the LUN see a unit attention.

**Without PREEMPT AND ABORT**, a write that the target accepted before the takeover is not cancelled. So each login there ends with
LOGICAL UNIT RESET, which leaves reservations alone, and which tgt answers only when every running command has ended. Other initiators that read the LUN see a unit attention.
`disk add` refuses a target that refuses the reset, and a login whose reset is refused fails and is tried again. The standard requires that answer to wait, but `disk add` cannot test that it does, so it refuses such a target unless you pass `--allow-preempt-without-abort`.
On a target that answers early, a slow write can land after the new owner's write to the same place.
If a disk is on a target that has no such reset at all, every takeover, migration and reconnection waits until you restart the target, or clear the LUN's reservations once it is idle. Move such a disk to another target.

On tgt no reservation stops WRITE SAME, which carries zeros and trims. Only the reset's unit attention does, so without PREEMPT AND ABORT each such command [runs alone](bugs/stale-zeros-pass-tgts-fence.md). Leave `ImmediateData` on.

**If the target forgets reservations** when it restarts, a host asks etcd whether it is still the owner before it registers a key, so the target's disks wait
while etcd is away. It does the same if the copy of the fence past the journal is missing. That copy can refuse a login, but never admits one.
A missing copy is written again only if the superblock is in order, since after a resize its old place is the guest's.
A host that finds no key also looks for its disk's journal further on, in case etcd has been restored to before a resize. That takes one small read for each 32 MiB of the LUN past the journal, and up to 16,000 more.
