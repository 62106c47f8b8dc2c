# Harsher seeds, and narrower excuses

The simulator passed millions of seeds while one unwritable sector on a real target could lose a write. Its array and its flash failed either wholly or not at all,
its faults seldom met, and its checkers excused too much. [lab/sim/README.md](../lab/sim/README.md) describes it as it is now.

## Which seeds are harsher

Odd seeds draw harsher parts, and even seeds draw none. A flag that changed what a seed means would have to be repeated at every replay, and harsh seeds in a range
of their own would be left out of `make test` and `make sim`. Half stay mild because a run that is struck all the time does little work between its faults.

## Slow flash

In two seeds a recovery seemed to wait for ever for a host that could not read or write its ledger. Their flash took about 25 ms for an operation, one at a time. With every seed given such flash, 2 of 600 failed
in that way or like it. The hosts were not stuck: they took 110 s and 178 s to read their flash at a start, and a run waits for 180 s. The ledger's writes were overdue behind those reads, because the simulated device has one queue,
where the daemon has one for each class of work. No flash does only 40 operations a second, so slow flash now takes at least 32 at a time.

## Excuses that were narrowed

| excuse | it used to hold | it now holds |
| --- | --- | --- |
| A disk says `lost` after a disaster. | for every disk | for a disk that has lost `copies` of its own holders |
| A disk says `lost` after its journal could not be read. | for the rest of the run, and for a bad sector in the superblock too | for 30 s, and only for the ring |
| A recovery's doubt forgives writes. | after any fault on any flash, even a stall | if two hosts' flash was harmed, or there are two histories |
| A recovery leaves a used disk out. | after any fault on any flash, which 193 of 206 runs that lose etcd had | if some ledger has had the disk, and a fault that can destroy a ledger has struck each of those |
| Unreadable sectors "may have held" the last writes. | after bad sectors on any host | if the disk names a host that has had bad sectors |

The fourth showed [three ways in which a recovery left a disk out](bugs/recover-omits-disks-of-full-ledger.md).

## Excuses that were proposed to be wider

The first draft of the harsher faults widened two excuses. Somebody who had not written it checked them.

**Adding a disk again forgives its writes, if more was destroyed than the promises cover. This is sound, and was kept in a narrower form.** Every holder's ledger had the disk, so a
disk that no ledger has any longer has lost all of its copies. `disk add` refuses such a volume without `--accept-loss` or `--recover`, so the loss is not silent. But the draft also forgave
a disk whose volume was complete, such as one that writes through or has been drained, and later damage to that volume would have passed. Writes are now forgiven only if the volume lacks one at that moment.

**A disk may say that unreadable sectors "may have held" its last writes, after two of the new faults as well. That is sound for one of them.** Bad sectors in labels and summaries are
bad sectors like any other, and a host that starts cannot know what they hid. But flash that fails single reads has lost nothing, and a host can read it again. That fault is no excuse. Neither case forgives a write.

The draft had two more, which it did not mention.

- A bad sector in a superblock counted as one in the journal, and so excused failed reads and a report of `lost`. It holds no guest's data, and now excuses nothing.
- In a run in which any number of hosts lose flash, every disk may say `lost` once more has been destroyed than the promises cover. That was kept, since a device that stays bad can
  be recruited later for any disk. Wrong data without that word still fails.

## What is still wide

One fault on any flash still lets a recovery report a doubt, and lets the operator recover a second time. Neither forgives a write. A ledger counts as struck for the rest of
the run, although it may have taken the disk again since.
