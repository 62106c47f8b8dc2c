# A roll-back to an earlier disk's stamp went unnoticed

## How it showed

A tester of the arrays cloned a template that had once been a disk, wrote to the clone, and rolled it back to its first snapshot. The disk opened, and served the template's data.

## Cause

Each disk counted its stamps from zero, and only a lower count was a roll-back. The template's was higher.

## Fix

The image must have the recorded count, or the next, which is written before its record. A new disk begins at a random number, so two disks' counts do not meet. The sector's format is unchanged.

Beginning above the image's present count would not do: `disk remove` zeroes that, and older snapshots keep higher ones.

## Test

`a_roll_back_to_an_earlier_disks_stamp_is_noticed` in `crates/array/tests/rbd_rollbacks.rs`.

## Cost

None. A disk that had stamps before this fix keeps its small count, and misses such a roll-back if the earlier disk's count happens to be one of its two.
