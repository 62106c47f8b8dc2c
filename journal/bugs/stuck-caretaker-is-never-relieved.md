# A caretaker without a path to the volume kept all others away

## How it showed

A host died. The first in line to be its disk's caretaker could not reach the volume, and waited at its login for ever. Every other host could, but the dirty data kept one copy and never drained.

Found by the review of eb67427.

## Cause

A claim by any live host keeps all others away, and a takeover never gave up.

## Fix

A caretaker whose fence still fails after 10 s clears `taker` in the entry, and a claim ends when the entry no longer names its host. Each time it doubles that patience, and goes a whole line further back, so
that two hosts without a path cannot keep a third from its turn. One that has logged in, or has found the volume rolled back, stays.

At first any login that was unfinished after 10 s counted. In the rack's storm the superblock's reads queue for longer than that, so caretakers kept giving way to each other, and repair never ended.

## Test

`caretakers_that_cannot_reach_the_volume_give_way_to_one_that_can` and `caretakers_use_few_epochs_while_the_array_is_away_for_all` in `lab/sim/tests/caretakers.rs`.

## Cost

While the array is away for all hosts, an orphan's caretakers use up to 24 epochs in the first hour, where three hosts take turns. `host failover` can still choose a host without a path, and the disk
then says that it waits for the array.
