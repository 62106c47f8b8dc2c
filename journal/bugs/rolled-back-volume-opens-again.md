# A disk that had stopped for a rolled-back volume opened again

## How it showed

In seed 14000000030 of the harsher simulator, a disk had stopped because its volume had gone back in time. Its next login met passing medium errors in both slots of the superblock, and it opened and
wrote to that volume. In 11000402251 the volume had gone back to before its first superblock: one slot was blank, and the other could not be read.

Found by the review of eb67427, with the simulator.

## Cause

Each login judged afresh, and an unreadable slot is no evidence. A blank slot beside an unreadable one was none either.

## Fix

Whoever sees a roll-back writes the stamp that it found into the entry, as `rolled_back_to`. That stands in for a superblock which cannot be read, at every host and after restarts. It ends when an
owner has read a slot that is in order, or the operator accepts the restore. And one blank slot proves a roll-back, since the entry has a stamp only once both slots have had it.

Seed 420242387 then showed the same at the very first login after a roll-back, from one passing error in each slot. So both slots must now fail ten reads, over two seconds, before they count as no
evidence (`passing_errors_in_both_slots_do_not_hide_a_rollback_from_a_login`).

Refusing every volume whose superblock cannot be read would need no field, but two bad sectors would then close a disk for good: only an owner's write can mend them.

## Test

`a_disk_that_has_stopped_stays_stopped_while_no_slot_can_be_read` and `one_blank_slot_shows_a_volume_from_before_its_first_superblock` in `lab/sim/tests/rolled_back_volume.rs`.

## Cost

A new optional field in the entry. A login waits 2 s if neither slot can be read, and a roll-back that nobody has seen is still not noticed if that lasts longer.

## Attack

The first story passed without the fix, because the simulated snapshot had none of the volume's bad sectors. Both stories now spoil the snapshot itself, and each fails without its half of the fix.
