# The simulator

A model of the protocol's core rules would leave out space, repair, attachments and the code
itself. The simulator runs that code. [lab/sim/README.md](../lab/sim/README.md) says how to use it.

## Decisions

None of the alternatives below was built, so the reasons are arguments and not measurements.

**Judge from outside.** Assertions inside the hosts would share the protocol's mistakes. Instead
every sector names the request that wrote it, and the checkers watch flash, the array and the
registry. They know the record header and nothing of the messages, so the protocol can change freely.

**Check reads as they are answered.** A search over a finished history says only that something is
wrong. With a unique value for each write, a register is linearizable exactly when no two writes
must each precede the other. That is checked at once, and the trace ends at the bad read. Zeros are
not unique, so a read of zeros that fits several writes pins none of them down.

**A write whose host died must take effect before the next one, or never.** Plain linearizability
would let it turn up at any time, which would corrupt a guest that had retried it and moved on.

**Traps as well as chance.** A takeover spends milliseconds in each step, and faults come seconds
apart. So a fault can also wait for a host's next swap, fence, write or answer.

**Stories where chance is too slow.** With one rule taken away, 400 random seeds caught 15 of the
first 22 rules, some only once. The other seven need three or four faults at exact moments: the
seal, both lease rules, raising `committed`, listing before counting, protecting the tail, and the
order within a segment. Fourteen of the 26 rules now have a story. Random runs gained a move that
takes a disk from an owner that cannot hear of it.

Two rules live partly in the simulated array: that it enforces the fence, and that a broken
connection's token is dead. "A takeover discards clean data" has no switch, because a takeover builds
its index from the log alone and there is no code to skip.

## Bugs found in the protocol

In the order found. None lost an acknowledged write or gave a wrong read: they stopped a disk, spun
a host or misled the operator. The first end-to-end runs on real processes had passed with them.

| fixed in | what happened |
| --- | --- |
| 8f43b3a | With space short, a sweep's length counted voids. Every sweep was given up at once, and the host spun. |
| 831435a | With 4 KiB sectors, a record that only the journal had was read without its padding, and never verified. |
| f511cd6 | A hedge woke the steward, which undid it and rang the alarm, which hedged again. |
| 7d9dca1 | With full mirrors and no room in the journal, a note's lock stopped the sweep that would have made room. |
| 250328b, 3f499aa | A forced attach landed after its host had given up on it. Nobody owned the disk, and no caretaker came. |
| 6517101 | An owner with a hole in its log reported `write-back`. |
| e02b1b1 | An owner reported a hole between forgetting a holder and raising the watermark. |
| c6a91d7 | A destination's requests kept restarting the caretaker's wait, so a dead source was never replaced. |
| d74c7c4 | An entry arrived just after its watch ended. The disk was exported with no task behind it. |
| d2e20bd | After an accepted loss, reads showed unflushed data that no drain made durable. |
| 6ce5571 | A takeover waited for mirrors that were full of its own log, although they had the tail. |
| 9bb675e | An owner whose only copies were on a dead holder did not say for whom it waited. |
| 9694ccb | An evacuating caretaker closed its epoch over and over while the registry was slow. |
| 309f123 | A takeover waited for room for a tail that had never committed and could have been dropped. |
| 5a68824 | Without a journal, the uncommitted tail could fill small flash, and a takeover had nowhere to copy it. |
| 6bb3c00 | Writes waited for room in the journal, and the sweep for a backlog that the journal could not hold. |
| 28b5224 | With no journal, a holder that lacked the tail was full of the same log, and the takeover waited for ever. See [array-journal.md](array-journal.md#a-takeover-with-no-room-for-its-tail). |

At 5a68824, seeds 0 to 99,999 were clean: 81.5 million requests and 211,545 barriers checked, 1.8 million
faults, 2,696 losses accepted, and 27 days of virtual time. That took 349 s on 14 threads of a busy machine.
The next 50,000 seeds found the bug that 6bb3c00 fixed, twice. At 6bb3c00 both pass, and so did the
38,459 seeds from 100,000 on that there was time for.

## What it did not find

The one bug of that time that could lose data was found by reading, before any seed had hit it
(0c83d95): an owner whose closing swap lost to a forced attach retried it on its successor's entry.
It needs a stale owner that is shut down. `tests/closing.rs` tells that story. So clean seeds are
evidence and not proof, and a rule that only a story catches marks a place where random runs are weak.

The last bugs above showed in about one seed of 20,000, so rarer ones are likely. One is known: without
a journal, a takeover still waits if several disks' tails have filled every flash that it could use.

It cannot find anything in the drivers, anything about speed, or limits that only full-size flash reaches.

## Wrong guesses in the simulator

Each of these made a correct protocol look wrong, and the check or the fault was corrected.

- A write in flight at a power cut may land whole. It is then a real copy, and a restarted mirror
  may acknowledge it.
- A host that took its own disk over started its unanswered writes again, so one could take effect
  twice. The checker was taught to allow that, which was itself the wrong guess. At a747af9 a write
  resumes where it stopped, and the checker is strict again, but for one case in
  [docs/promises.md](../docs/promises.md).
- An attach that was never confirmed need not serve by itself.
- Breaking a connection as a request was sent meant that a large batch of retries never got through.
- Wiping one copy while the other is rolled back leaves no trace of the last writes, and the disk
  opens without them. No takeover rule can see that, so disasters are limited to losses that can be seen.
- A late message from a dead host can get it listed in a write set again. If the owner then dies too,
  the disk says that data is lost although none is. A harmed host now counts until its messages
  have died out. (The protocol was at fault after all: see [five-seeds.md](five-seeds.md).)
