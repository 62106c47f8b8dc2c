# The audit: judging the promises from outside

## The problem

The simulator runs the protocol, but not the daemon around it: sockets, io_uring, TLS, etcd's client, the
command line. Its checkers also look inside the hosts. So a second check was designed from the promises alone,
and is given only what a customer could see. It had to run for an hour in bounded memory, name the promise
that broke, and work when the recorder itself loses power.

## How to judge a history

| option | cost | catches |
| --- | --- | --- |
| One writer for each block, and a table of last versions | a word a sector | lost writes; nothing about overlapping or unanswered ones |
| A general linearizability search (Knossos, Porcupine) | exponential in concurrency; needs the whole history | everything |
| **Unique writes, and Gibbons and Korach's test for each sector** | a few versions a sector, streaming | everything, except among several writes of zeros |

Only the third was built. The first cannot express two guests on one hot block, and the second cannot stream.
A read names the write that it saw, so no search is needed. Zeros are not unique: a read of zeros passes if any
write of zeros fits, and binds later reads only if exactly one does.

Sectors are judged apart because only a sector is atomic. The check is linearizability, which is more than
"the latest acknowledged write": a read is also shown only committed records.

An unanswered write is usually allowed to land at any later time. That would excuse the bug that matters most,
a dead owner's write coming back over a newer one. Here it may land only until its connection breaks or its
attachment moves. The price is that guests never hang up with a write in flight, since a live host may then
rightly carry it out later.

## Power cuts

A recorder sits on the owner's machine, and dies with it. If it lost the record of a write that landed, a later
read would see data from nowhere. Allowing any unknown write from a dead recorder would be a hole in the check,
so each burst waits until its record is safe: one sync or one round trip for up to eight requests.

Widening every request by the clock skew would hide the loss of a write made just after another. So each moment
carries its clock, and the skew counts only between different clocks.

## Making faults bite

- The array is slow (1,000 operations a second), so a sweep is always under way, and every story first waits
  for 2 MiB of dirty data. Flash takes 300 µs, so that kills find writes in flight.
- Load repairs what a fault lost by overwriting it. So a new VM reads the whole disk before it writes, and a guest
  that loses its connection first reads its last 128 writes again.
- A mirror is found by searching flash files for a write's bytes, not by believing `disk show`.
- A paused host's guest has a full queue, so it would send nothing after the takeover. Its queue is deepened then.
- Stories about mirrors end by destroying the owner as soon as it claims to be protected.

## What failed

Planted histories found two holes in the checker before it met a cluster.

- Facts were judged one skew late but requests at once, so a write sent just after its attachment ended was not
  seen as stale.
- A write was forgotten once a later read had passed it by. A paused owner could then acknowledge it, and the
  loss went unseen.

Then 49 of the first 50 scenarios passed at once, which proved little. Taking rules out of the daemon showed why
some were too kind.

- A stale owner with no read lease, or facing an array with no fence, passed: etcd's word of the takeover was already
  in its socket when it woke. It now wakes able to reach only the array.
- The array drained a lost mirror's data before repair mattered. It is now down for those stories.
- A scenario that told a stale owner to exit could not hit the race that it was written for, on any seed tried.
  It was removed, and the simulator tells that story. Races a few milliseconds wide are the simulator's job.

The first fuzz target for records never got past the header: 40 edges in 30 million runs. Inputs are now flips of a true
record, with the checksum put right afterwards (191 edges). For the same reason the peer target garbles true messages
between simulated hosts, and does not invent them.
