# Two torn slots kept a disk stopped after its volume was put right

## How it showed

In the simulator, writes to both slots of the superblock failed and tore them. The disk then stopped for a roll-back, and stayed stopped when the right volume was back.

Who found it was not recorded.

## Cause

A roll-back stands until some slot shows a better stamp, and no slot was intact.

## Fix

A sector is written whole, and a slot's first one begins with its stamp and its disk's id. That stamp was issued to this very volume, so it ends a roll-back if it is high enough. No checksum covers it, so it is used
only where no slot is intact or blank, and never to stop a disk. The format is unchanged.

## Test

`two_torn_slots_do_not_keep_a_disk_stopped_after_its_volume_is_put_right` in `lab/sim/tests/rolled_back_volume.rs`.

## Cost

A volume that is still rolled back would pass if both of its slots were damaged, and the damage had also raised a stamp's digits.
