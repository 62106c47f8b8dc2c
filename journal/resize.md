# Growing a disk, and changing its copies or policy

## The problem

The array journal, its superblock and the copy of the fence lie directly after the disk. Growing the disk gives their place to the guest. So at some instant the
same sectors change their meaning, and every host that might still believe the old meaning must be kept from them. That includes a host that learns it from a
restored etcd or an old ledger.

## The choices

Only the first of each pair was built, so the others have no numbers.

| choice | instead of | why |
| --- | --- | --- |
| A change closes the epoch, in the same compare-and-swap | changing an open epoch | Each epoch keeps one journal and one rule for committing, and the takeover that follows is the one that every crash already runs. Copies and policy cost no further code. The price is a pause, and the read cache. |
| The new journal starts empty | copying its frames | A frame is needed only while its records lack copies on flash. Giving them those, or draining, is what repair does anyway. |
| The old place is zeroed by the next takeover, as `old_journal` in the entry tells it | zeroing it before the switch | Until the switch lands, and its answer may be lost, the old entry needs its superblock. |
| The new space is zeroed on the array | a record of zeros in the log | The volume stays a plain image after a detach, with no long drain, and nothing of the LUN's last user can be read. |
| The epoch jumps by 64 | the next number | Claims on a restored entry stay below the fence, and a recovery can tell from the fence that the disk may have grown. It is well under the 1,024 that a recovery skips. |
| A recovery that suspects growth stops the disk, and `--accept-loss` does not open it | searching the volume for a superblock | A guest can write a convincing superblock anywhere in its own space. |
| Portals are a plain change of the entry | a new epoch | They change no guarantee, and must be changeable while the array cannot be reached, when no epoch can open. |

## What needs care

**A restored entry can still say `old_journal`.** Its takeover would zero what is by now the guest's. So the takeover that zeroes writes the new superblock before it serves,
and a later one from the stale entry finds the volume ahead of it.

**The copy of the fence is zeroed with the old journal.** An owner that slept through the resize, on a target that has forgotten its reservations, finds neither
reservation nor copy, as on a LUN that was never used. It would write its copy over the guest's data. So a host that finds no copy reads its entry from etcd again, after it has taken the reservation
and before it writes anything.
The first version zeroed the copy only with the new space, while the old entry was still in use. A login during the zeroing put it back, and the guest then read it as data.

**A missing superblock proves little.** The first test for hidden growth was a missing superblock under a fence far above the last epoch that had opened. In 4 of 4,000 seeds that stopped a disk
whose first owner had never written one, and whose fence came from a claim after an earlier recovery. Such a claim now explains the fence, unless a superblock is known to have been written.

**The fence says whether the journal has ever moved.** A recovery that every ledger has forgotten also leaves a fence far above the entry. With an oversized LUN and no superblock yet,
that looked exactly like growth, and 21 fresh seeds at ac65690 stopped a disk that had not grown. No further guess from the epochs can tell the two apart, so growth now leaves evidence:
it sets `journal_has_moved` in the entry, every later owner sets a bit in its fence's connection number, and a recovery's fence keeps that bit. An unmarked fence rules growth out, and all 21 seeds pass.
A disk that is added on a used volume is marked too, since its fences replace those of a disk that may have grown. Writing a superblock in `disk add` was the other choice, and was not built.

**QEMU 7.2 serves a back end's request even while it waits for a reply,** and then takes one reply for the other. The relay therefore announces a new size only after 50 ms in which QEMU has sent nothing.

**A caretaker that is not in service steps down as soon as it can.** It did so under the change for which it had opened a detached disk, and opened it again, for ever. One seed in 10,000 found it.

## What a guest waits

With one 4 KiB write at a time, flash in RAM and the test array, the longest write during each of five resizes by 1 GiB took 52 to 54 ms. For a change of copies it took 16 to 18 ms.

## What is left

- NBD cannot tell a client of a new size.
- The read cache does not survive a change.
- The fence alone does not show growth if no entry that a recovery finds knows of a superblock, and an earlier recovery has raised one of them above the fence. The [search of the volume](bugs/second-resize-hides-the-first.md) then does, unless the real superblock is destroyed.
- The opposite mistake is still possible, and safe. It takes a disk that has grown before or is not its volume's first, a LUN larger than it needs, no superblock, and a recovery that every ledger has forgotten. The disk is then stopped as if it had grown, and the simulator counts that as a failure.

## A sign, and a host that has not heard

`--size +20G` made a disk of 10G one of 20G, because Rust's parser takes a plus sign. Giving the sign its usual meaning would make the command unsafe to repeat, so every size refuses one.

A resize also returned once a caretaker had made it, while the guest's host was cut off and still offered the old size. It now waits for that host, as `disk set --shared` does.

## The switch, and commands that are interrupted

The manual of 0.6.0 leaves these details out.

The owner zeroes the new space, and reads the unused part of the journal, while the guest runs. Then comes the *switch*: it closes the disk and opens it again, as in a restart, because the array journal moves to
the new end, or at least starts there. The guest waits for that, for a few round trips to the array and etcd, and the disk's read cache starts empty. Dirty data stays dirty.
If the array, etcd or the mirrors keep the guest's writes waiting for 5 s before the switch, they go on, the command fails, and nothing has changed. From the switch on, the guest needs both etcd and the array, as after a restart, and
whichever host next opens the disk finishes the work. It passes over a sector of the old journal that cannot be written, if that had only zeros before the switch. For any other the disk waits,
and `status` names it. Have the array mend it, or run `disk attach --force --accept-loss`, after which the guest reads there what the journal had.

Interrupting a resize calls it off, unless its switch has been sent to etcd.
`disk show` tells which. A resize that times out goes on, and so does a change of copies or policy that is interrupted or times out. The next command for the disk's size, copies or policy waits for it, if its host has the disk open.
Otherwise a later resize takes an earlier one's place, and so does a later change of copies or policy. A volume that has grown stays so.
