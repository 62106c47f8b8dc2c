# A recovery could not open a disk whose resize only its volume knew of

## How it showed

A disk had grown, and etcd lost that together with every ledger that knew of it. `tandem recover` left the disk stopped, whatever loss was accepted. It had to be discarded, with any writes in its journal, and added again.

The documents admitted it at eb67427 ([X8](../exceptions.md)); who first found it was not recorded.

## Cause

The journal had moved to the new end, and a recovery read the volume only at the size that it knew.

## Fix

If the fence shows that the disk may have grown, the recovery reads the volume from its end for the last superblock. No guest reaches that one. If it is this disk's, and of a later epoch that has served, the volume is read there.
The disk stays stopped in that run, but its entry gets the size, the log and the place of the fence's copy. The next run treats it like any other disk.

Opening it in the same run would have needed the fence and both readings of the volume to follow an entry that changes between them.

The disk still stays stopped if that superblock is damaged, or if a later resize that was given up has left another behind it. An earlier one could then be a guest's imitation.

## Test

`a_second_recovery_opens_a_disk_whose_resize_only_its_lun_knows_of_with_its_journal` in `lab/e2e/tests/resize.rs`.

## Cost

Such a recovery reads all of the LUN that lies past the journal, and takes two runs.

## Attack

On tgt, etcd and both ledgers lost small resizes, large ones and runs of both, with a write in the journal. etcd was emptied or restored. Each disk came back whole, also if its guest had put the old superblock back. Three things were found.

**A LUN that had lost its reservation,** as tgt does in the power cut that can also cost etcd, showed no growth. The only fence that was read was the copy in its old place, which by then was the guest's. The disk stayed stopped, as one whose volume
"may have another use". If its guest had put the old superblock back, it was opened at its old size, with its journal over that guest's data. A recovery now also reads each place further on to which a resize can move that copy.
One of a late enough epoch starts the same search, and is believed in nothing else. That costs a login for each LUN, and a sector for each 32 MiB that it has to spare, or for each MiB of its first 2 GiB.
It misses a disk of an odd size from 0.2.0 that [grew by a little](add-misses-journal-after-small-resize.md#what-is-left). That stays stopped, unless its guest has imitated its superblock, for which it would have to learn the disk's random id.

**A LUN that once had a larger disk** still has that one's superblock, further on, so the disk stayed stopped. Another disk's superblock is now passed over unless it is of a later epoch than this disk is known to have opened.

`a_recovery_finds_a_lost_resize_on_a_lun_that_has_lost_its_reservation` in `lab/e2e/tests/resize.rs` has these cases.

**The test had nothing in its journal.** It killed the mirror, and the last write then went through to its place. It now pauses the mirror.

**The reads further on had no time limit.** So a LUN with one portal that stopped answering after its superblock was read kept the whole recovery waiting, with every other disk. And a login that failed once was not tried again, as a recovery's others are.
The search now gives a LUN up after a minute without an answer, which leaves only that disk stopped, and shares the others' second tries. Test: `a_search_for_fences_further_on_gives_up_a_lun_that_stops_answering` in `crates/array/tests/iscsi_errors.rs`.
That limit was first 10 s. A sector in the LUN's spare space that took 12 s to fail then kept its disk stopped: `a_search_for_fences_further_on_waits_for_a_sector_that_is_slow_to_fail`. [Slower ones, and LUNs with several portals,](slow-sector-stops-recovery.md) needed more.
The second tries have no test.

That time limit was then tried with a whole `recover` at cf162963. A LUN that stalled in the search left only its own disk stopped, after 10 s, and a later run opened it with its data. A connection that was dropped in the search was tried again.
**But the limit also gives up a LUN with one sector that takes 12 s to fail,** at a searched place past the disk's journal. Every run then left that disk stopped, with `--accept-loss` too, and said that the array could not be reached.
Nothing was lost, and the disk opened once the sector answered. 810b9825 waited for the sector, and opened the disk.

## What is left

If the array has lost both slots of the real superblock, a guest's imitation of the old one is believed, and the disk opens at its old size: `still_open_a_guests_superblock_is_believed_if_the_real_one_is_gone_too`.
The guest must know its disk's id, and harms only that disk. By reading, the same holds for an odd-sized disk of 0.2.0 that grew by a little, if its LUN has lost its reservation.
A second resize that has just zeroed those slots [no longer has that effect](second-resize-hides-the-first.md).

No imitation is needed if the entries that are found know of no superblock, and an earlier recovery has raised one above the fence: `still_open_two_restores_of_etcd_hide_growth_if_the_real_superblock_is_gone`.

Only the fence then hints at growth. **Refusing on that alone was tried:** a disk stayed stopped if its fence was marked and over 64 epochs above every entry, and its volume had room, whatever superblock was there.
The first test's recovery then no longer succeeded. But a disk that had grown once, long before, stayed stopped too, after a claim that every ledger had forgotten had fenced it without writing the superblock.
The only way on was `--discard`, which gives up its dirty data. `a_disk_that_has_grown_is_recovered_although_a_forgotten_claim_has_left_only_its_fence` in `lab/sim/tests/changes.rs` failed with that rule, and now guards against it.

The two runs leave the same evidence: old entries, a marked fence far above them, an old superblock in their place, and none further on. The guest chooses every other byte that differs, since it can write all of the old journal's place, and any epoch in its imitation.
For a disk that had never grown, the sound run is a resize into the journal whose takeover fenced the volume and died. The sound runs need no fault of the array and no hostile guest, so the rule was not kept.
Telling them apart needs the journal's place in the fence itself, which is a new format of a reservation's key.

## The refusal, with a way out

The refusal above failed only because nothing but `--discard` led out of it. `tandem recover --size NAME=SIZE` now does, so the rule is back (`recovery/size.rs`).

- A fence hints at growth if it is marked, and over 64 epochs past the last opening or stamp in etcd and the ledgers. A copy further on counts too. An entry's own epoch no longer explains a fence, since a recovery raises that.
- A superblock ends the doubt only if the volume is too small for any guest to have had its place. A LUN with the usual 65 MiB past its disk is that small, so it needs no `--size` while its superblock is there.
- The doubt outlasts the run that raised it. The first run may take its entry from a guest's imitation, whose epoch would otherwise explain the fence in the second.
- A stated size is held against the whole volume, and is refused if a superblock of this disk shows a larger one. It also chooses among superblocks, so a disk whose last resize was given up now keeps its journal. It had to be discarded before.

A stated size that is larger than any entry or superblock does not open the disk. Its journal's head is unknown, and the ledgers' old log must not be replayed over newer data. Building an entry without either
would give what `--discard` and `disk add` give already, so the plan names those.

Tests: `a_guests_superblock_is_not_believed_although_the_real_one_is_gone`, `two_restores_of_etcd_hide_no_growth_although_the_real_superblock_is_gone`, `a_resize_that_was_given_up_hides_no_growth_after_two_restores_of_etcd` and
`a_recovery_finds_a_lost_resize_on_a_lun_that_has_lost_its_reservation` in `lab/e2e/tests/resize.rs`. In `a_disk_that_has_grown_is_recovered_although_a_forgotten_claim_has_left_only_its_fence` the simulator's operator now states the size.

Cost: after a loss of etcd and of ledgers, the operator states the size of each disk that has such a fence and room to spare. A second run alone no longer opens those.

## Attack on the stated size

On tgt, a disk grew from 8 to 80 and 81 MiB and had a write in its journal. etcd was then emptied four times, twice together with the ledgers, and the target restarted each time. Recoveries in between, with no size and with 8M and 80M, all left it stopped,
and the LUN unchanged. With 81M it opened with that write.

The simulator's operator stated any size that was doubted, so no seed could show a needless doubt. With that taken out, 3 of 1,500 seeds ended in one. In each, etcd was lost again just after a recovery, before the disk had opened another epoch.
A recovery skips epochs as a resize does, and the next cannot tell the two apart. That costs one `--size`, and no data, so it was left. The operator now states a size only if the disk's journal has moved,
and either a ledger may be lost or there has been an earlier recovery. Any other doubt fails the seed again.
[`recovery_asks_for_a_needless_size`](../../lab/known-issues/recovery_asks_for_a_needless_size.py) shows it on tgt. An attach must have fenced the LUN between the two losses: three recoveries in a row of a detached disk needed no `--size`.

One seed failed because the operator stated a size just while the array was down, and gave up when the disk rightly stayed stopped. It now repeats the command until the volume can be read, as it does for any other unreadable volume.
