# Noticing a volume that has gone back in time

## The problem

An array can put a volume back to a snapshot, or fail over to a replica that lags. At 67d9429 the next owner then read old data without an
error, destaged dirty blocks onto the old image, and overwrote the superblock that was the only evidence. The superblock was checked only for
being *ahead* of the entry.

## The stamp

Each write of the superblock carries a stamp, which is the epoch and a count. After data has become durable, the owner writes a new stamp to one
slot and then to the other, and only then puts it in the entry. Either slot is therefore evidence by itself, and a torn or unreadable one is none.

| choice | instead of | why |
| --- | --- | --- |
| A stamp of its own | the entry's log version, which the slots already had | The version need not change during a sweep, so a snapshot from before the sweep would pass. |
| The epoch is part of it | a plain counter | Accepting a restore clears the entry's stamp. A counter would then be used again, and a later snapshot of the abandoned history would pass. |
| It is part of the log's state | a field that recovery must merge | The newest entry carries it, whichever ledger or slot that comes from. |
| A login that finds a lower stamp fails, and is tried again | a flag in the entry | The evidence stays on the volume, because nothing may be written there. So there is no state to set or clear, and the disk goes on by itself when the right volume is back. |
| Accepting gives up the whole log and ends the attachment | replaying the dirty data | The log over an older volume is an image that never existed, and the guest has cached the newer one. |
| One try, and then the watermark goes on | trying until both slots are written | One unwritable sector would keep a disk's flash from ever being freed. Such a volume gets no new stamps, and `status` shows the array's errors. |

## What it costs

A stamp is one read and two writes. The burst storm (`tandem-lab sim --storm burst --hosts 12`) has a tenth of the real array's budget, so it
magnifies the cost of anything that is done once a sweep. Its goals are at most 1.25 and at least 90%.

| when a stamp is written | array operations to drain, over the fewest | array busy, % | seeds |
| --- | --- | --- | --- |
| never, at 67d9429 | 1.17 to 1.20 | 94.4 to 94.6 | 3 |
| after every sweep | 1.36 | 89.9 | 1 |
| as below, but reading the superblock while holding a permit to write | 1.19 to 1.25 | 86.2 to 88.7 | 3 |
| **after a drain; after a sweep if the array has no queue; otherwise every `stamp_interval`** | 1.18 to 1.21 | 93.4 to 93.9 | 3 |
| the same, with an interval so long that it never ends | 1.17 to 1.19 | 93.5 to 93.9 | 3 |

With the default of 10 s, 5,000 disks that all write cost a busy array at most 1,000 writes a second, which is 0.7% of 150,000. An idle disk costs nothing.
A login reads the superblock, as a takeover always did. Other reads go beside that one, and their answers are held back until it has passed. When they
went after it, the rack storm's takeovers waited twice in the array's queue, missed their deadline and never finished.

Two guesses were wrong. A stamp with every sweep looked cheap, but hosts that are short of space sweep several times a second. And a first stamp
as soon as an epoch opens put two writes for every disk in the way of repair after a rack's death. The interval now runs from the claim.

The read before each write needed a queue of its own. On a permit to write it left the array idle (see the table). Unpaced, it kept the repair
after a host's death from ending, in a storm whose array takes 17 reads a second. A shard now has one such read in flight. And a
mirror's rotation no longer has the superblock written: the old mirror's ledger knows of it, and the next stamp carries it to the volume.

The table's last two rows were measured before those changes. Afterwards the burst storm gave 1.19 and 93.1%. Some cost remains in the two storms whose guests read
more than the array can give, where every extra read lengthens a takeover's wait. These are single runs:

| storm | until every disk has an owner, s | repair of 600 GB, s (goal: 120) |
| --- | --- | --- |
| a host dies, before and after | 8.8, 12.6 | 96, 107 |
| a rack dies, before and after | 12.2, 18.8 | |

Holding the watermark back for a stamp had a defect, which two of 400,000 seeds found (50139987 and 50141372 at 8a72ae0). An owner proposed a watermark, and gave up the
holders that had nothing above it. That compare-and-swap failed, a stamp fell due, and the next entry had the old watermark without those holders. The data was on the array, but a
takeover could not know that, and said `lost`. A claim's proposals now never fall.

## What it could not see

A roll-back to a moment after the last stamp lost the writes since then, unnoticed. One that broke no connection was noticed only at the next write of the superblock.
[Both were narrowed later](bugs/volume-goes-back-unnoticed.md), and the watermark now always waits for a stamp.

## How it is tested

`lab/sim/tests/rolled_back_volume.rs` has the stories. One random run in eight rolls volumes back and puts them right again, and any write to the
old copy fails the run. One disk in 16 ends with a restore that is accepted, and must then read exactly as the snapshot. Between faults, every run
checks that neither slot alone, as it is or as a power loss would leave it, is below the entry's stamp.

## Stamps and counters in detail

This is how 0.6.0 behaves, in more detail than [architecture.md](../docs/architecture.md) needs.

After data has become durable on the volume, the owner writes a new **stamp** to both slots of the superblock, and then puts it in the entry.
Every epoch but a disk's first begins with a stamp, and a drain, a clean shutdown or a caretaker that steps down ends with one.
The owner reads the superblock at each login and before each write of it. A lower stamp than the entry's fails the login, so nothing is read from
that volume or written to it. An owner that was serving gives up its claim, and the takeover that follows waits at its own login. Accepting the
restore seals the holders, raises the watermark past the whole log, and ends the attachment.

A volume can also lose what came after its last stamp, or go back without breaking a session.

| what rests on the array | what guards it |
| --- | --- |
| destaged data | The watermark passes only what a stamp covers, so the log still has the rest. When a session breaks, the owner marks that dirty and destages it again. The guest notices nothing. A migration's source calls data clean only once it is stamped. |
| a write-through, or a frame of the journal | Before it answers, the owner raises a **counter** on the volume and then in its ledger, and in format 3 tells a peer, if one answers. Writes that end together share one raise. A login stops the disk if the volume is behind a counter that its own host knows, or the last owner or a partner of that. Each new epoch puts that counter in the entry. |
| a miss | It waits for a read of the stamp, which may be up to a second older. The two reads are sent together, unless the miss needs a permit. |

A sweep gets its stamp within `stamp_interval`, and twenty times sooner on an idle array. It gets it at once if the journal is filling, if repair is
stalled, or if flash is short and the stamp frees enough of it. After destage has had to repeat itself, it is stamped at doubling intervals, so that
sessions which keep breaking still keep about half of their work.
If the array refuses the stamp or the counter three times running, the other stands in for it, and `TandemStampsRefused` fires. While it refuses both, the watermark stands still
and write-throughs wait, trims among them. A login waits if damage hides the last stamp or counter that the volume is known to have had.

`disk add` takes a snapshot for an image if its superblock has a checkpoint on the volume. So an owner that finds such a superblock changes no data in place until it has written a slot or the counter.
A counter of a later epoch than the slots shows that the checkpoint may have ended.
