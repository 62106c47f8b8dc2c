# A destination's reads asked again every 20 ms

## How it showed

The simulator's seeds 310096952 and 90409932 used up their steps, and reported that the hosts never came to rest. A migration was prepared,
its guest was reading at the destination, and for minutes no host served the disk. No answer was wrong. It cost only processor time.

Found by the simulator, before the review of eb67427 listed it.

## Cause

A destination forwards each read to the disk's owner. If that failed, it slept for 20 ms and asked again, without end.

## Fix

The pauses double, up to a second, as they do for the reads of a checkpoint. When the entry names a new owner, it is asked at once, and the pauses start again from nothing.

## Test

`reads_at_a_destination_back_off_while_nobody_serves_the_disk` in `lab/sim/tests/handover.rs`. A waiting read took 12,146 of the simulator's steps in a minute, and must now take fewer than 600.

## Cost

After a long outage that ends without a new owner, a read at the destination can wait up to a second longer.

## Attack

It was read, and not run, for a change of owner that is missed between a try and its pause, and for a late reply that answers another read. Neither can happen: the owner is noted before the try, and each part of a read has its own call number.
