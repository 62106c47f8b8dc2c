# A volume that refused or hid its stamps could go back unnoticed

The documents of 0.4.0 listed this as a limit. A review of them made it a bug, and a script showed it on tgt: the end of the journal was unwritable, a guest wrote through, the volume went back, and the guest read older data.
The simulator found the same loss before an upgrade from 0.3.0 is committed (seed 660423200).

## Cause

After three refusals an owner went on without a stamp or a counter. A login that could read neither slot took the volume on trust. In format 1 no counter was written.

## Fix

| rule | what it does |
| --- | --- |
| `MarkOrWait` | The counter stands in for a refused stamp, and a stamp for a refused counter. While both are refused, the watermark and write-throughs wait. |
| `SeeTheMark` | Every login must see the last stamp or counter that is known. `attach --force --accept-loss` is the way out, and spares the guest. |

Simply waiting for the refused sector was the first idea, but one bad sector would then have stopped a disk.

Format 1 now has the counter too. 0.3.0 ignores that sector and the ledger's field, and keeps the entry's. Stamping before each answer would also have done, at a read and two writes more.

## Tests

`lab/sim/tests/rules/refused_marks.rs` has a story that fails without each rule. Random runs no longer spare a volume that has refused its superblock, or is in format 1, from slipping back.
`the_counter_is_written_only_once_an_upgrade_is_committed` and a unit test required the old behaviour, and now require the new.
`a_write_through_precedes_the_restore` had used format 1 to keep its write from waiting for the ledger, and now makes the flash quicker at that moment.

On real processes the disk now stops in format 1. In the other script the write-through got no answer for the minute in which both places were refused.

## Cost

In format 1 a write-through takes one more write of the array and one of the ledger. With a bad counter's sector it takes a stamp. A disk whose array refuses both places fills its flash and waits.
A login needs the operator if the counter's sector is unreadable and a write-through has had no stamp yet, and a running disk's next login does if both slots are unreadable.

## Attack

A tester of the fix found three faults in it. Each has a test beside those above, or in `volume/superblock.rs`.

| found | mend |
| --- | --- |
| `drain`, `detach` and `remove` compared only the stamp, and so missed a roll-back behind a counter that had stood in. | That comparison includes the entry's counter. |
| On a full pool, a drain waited for a stamp although every write had its mark, and each trim waited for a refusal. | Only destage and a resize's zeros need a new mark. |
| An owner relied on a counter's sector that it had found unreadable, so its next login needed the operator. | It then stamps too. |

## Trims on a full pool

At first a trim that went through was answered although a full pool refused both places, because a pool that redirects writes may have room for a stamp only after many trims. If the volume then went back, the trimmed data returned.

| way | outcome |
| --- | --- |
| Count the trim in the ledger alone. | Not built. It would stop every such disk at its next login. |
| Keep the ranges in two ledgers, and repeat them at each login, as a second reader proposed. | Not built. One `fstrim` sends more ranges than a ledger holds, so it too must end in a wait. A disk also writes through just when no second ledger is in reach. |
| Keep one sector that the last trim changed, and read it at each login. | Not built. Finding one means reading each range before it is trimmed. |
| Treat the trim like any other write-through. | Chosen. It removes the exception. |

The trim still goes to the array and frees its space. It is answered once the array has taken a mark.
`a_volume_that_goes_back_does_not_undo_a_trim_on_a_full_pool` read the old data without that.

The cost falls on a disk that has the write-through policy, or lacks mirrors or room, while its pool refuses overwrites. Its trims now wait, as its writes already did, so its guest cannot free the pool with a long series of them.
Trims that go into the log are answered and destaged as before.
