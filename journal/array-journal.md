# The array journal carries notes, not data

## The problem

A host with no peers must still overwrite blocks that are dirty on a mirror, and a later takeover must not replay the old
ones. Something on the array has to supersede them. It can be the write itself, as an ordinary record in the journal
(*data*), or a short *note* after the write has gone in place.

## Both, measured

Simulated at real rates: `tandem-lab sim --storm island --hosts 4 --shrink 1000 --slow 1 --dirty-gb 0|400`. One host is cut
from its peers for 120 s while its guests ask for 1,250 writes a second, twice its share of the array. The backlog is
400 MB a host, which is enough to outlast the run.

| | backlog | writes a second | p50 | p99 | longest stall of a disk | journal bytes a write |
| --- | --- | --- | --- | --- | --- | --- |
| **notes** | none | 1,251 | 12 ms | 20 ms | 0.03 s | 0.2 |
| data | none | 783 | 13 ms | 3,393 ms | 16 s | 5,879 |
| **notes** | large | 1,251 | 20 ms | 57 ms | 0.06 s | 28 |
| data | large | 877 | 21 ms | 38 ms | 18 s | 5,801 |

Data's p99 under a backlog flatters it: a stalled guest has only 16 writes in flight, so few are counted as slow.

## Why

The journal is a ring that frees behind the watermark, and the watermark waits for the whole backlog. With data, a busy
disk fills its 16 MiB in under a minute and then stops until the oldest of its log is destaged. At full size that is
hours. Notes are needed only over logged blocks and take 1 KiB, so the same ring lasts 200 times as long.

The guess was that data would win without a backlog, since one array request can carry many writes. It did not: at these
rates a frame holds about one write, and each is then written a second time by destage.

The last commit with both is `0c25b8d`; add `--tune 'fallback="data"'` there.

## What is left

Notes fill the ring too, after 16,000 overwrites of logged blocks on one disk. Such writes then wait for the watermark or
for a peer. Writes to other blocks go on.

## A takeover with no room for its tail

The rule was that an adopted tail is copied to `copies` holders or to the journal, and that otherwise the takeover waits.
Seed 25579 at a7cead1 showed that the wait may never end. A disk with three copies and no journal lost its owner. Of three
hosts left, one lacked 152 KiB of acknowledged writes and was full of the same log, which only a sweep could free.

| option | against it |
| --- | --- |
| A smaller window for uncommitted records | It is sized by the owner's flash, and a holder's may be smaller, or fill later. It does nothing when no host is left. |
| Count a retired member as a copy | It serves data with fewer copies than the rule asks for, and needs an operator. |
| Sweep only to the known commit point | It must heed the tail's notes and ignore its data, and does nothing when no host is left. |
| **Destage the whole adopted log, and open above it** | The guest waits for a drain. |

Only the last was built. It starts once even the shortest safe tail has found no room, and stops if enough hosts have room
again. It destages records that may never have committed. If the takeover then dies and the next adopts less, an unanswered
write has landed in place before any later read, just as when a write-through loses its note.

That argument missed one case. If the array fails such a write half way, what landed is visible but not durable. A later attempt
of the same takeover could adopt less and open, a guest could read the fragment, and a power loss could take it back. Five of
2,000,000 seeds at 67d9429 did so (31174257, 31209325, 31483806, 32245166, 32355019), all on a volume that was out of space. A
takeover that has been short of room now fences its own connection and flushes before it opens. Ending the claim would do the same,
but costs a compare-and-swap and one of the host's limited claims for each try.

Few seeds get there, so a scratch build sent every takeover with a tail that way. [earlier-runs.md](earlier-runs.md#on-one-machine) has the result.

## Every disk has a journal

A volume with no room past the disk could at first be added without a journal. That mode had its own limit on uncommitted records, its own proof that a
write-through could be recovered, a doubt in `tandem recover`, a warning about forgotten reservations, and four exceptions to the promises. Fewer than a
fifth of simulated disks had it, and at least 35 of the 88 seeds that failed at 67d9429 did.

| option | against it |
| --- | --- |
| Mend the mode | Without a superblock, only one host's ledger can prove a watermark, and nothing can show that the volume has gone back in time. |
| Take the journal from the end of the volume | That end is the guest's, and often holds a backup of its partition table. |
| Give an existing disk its journal in place | It would write past the disk on a guess that the space is free. |
| **Require `--size` and room past it, and refuse an existing disk untouched** | The operator must grow the LUN, and add such a disk again. |

A journal can still be full or unwritable, so the code for that stays, and the mode's fault tests now use a ring too small for any frame. One simulated disk in
five has a full or tiny journal, if its cluster has enough hosts, and one run in eight has journals that cannot be written. Three rules had been shown to be needed only on volumes
with no superblock. Their stories now put the superblock on bad sectors.

## The journal's room

This is how 0.6.0 behaves, in more detail than [architecture.md](../docs/architecture.md) needs.

With no mirror, a write goes in place on the array. If the log has anything on its range, an invalidation record must commit
before the write is acknowledged, or a takeover would replay old data over it. Without mirrors that record goes to the **array
journal**, which is under the same fence as the disk. Its room comes back only when the watermark has passed all of the log before it, so the last of that room is given out
in step with the watermark. Up to 28 such records share one sector of it, and about 8,000 sectors are spread over the drain of the log. So each such write waits for a second if that drain takes two hours.
Before `upgrade commit`, each record takes a whole sector of flash, and a drain of ten minutes can hold a deep queue for half a minute.

Records in flight when the last mirror went commit in the journal too. If they can commit nowhere, the owner closes its
epoch at the commit point, which voids them, and those writes resume as write-throughs.
