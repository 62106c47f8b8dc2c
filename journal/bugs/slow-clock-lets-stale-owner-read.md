# A stale owner with a slow clock could answer a read

## How it showed

In the simulator, an owner's clock runs at a tenth of the others' rate. It is cut off and replaced, and then answers its old guest's read from its cache.

The documents admitted it at eb67427 ([X14](../exceptions.md)); who first found it was not recorded.

## Cause

An owner answers reads for 400 ms of its own time after a mirror or the array last accepted a request. A taker waits for 500 ms of another clock's time.

## Why a fix needs a round trip in each read

Take a read that an owner answers without hearing from anybody after it arrived. Now take a second run, in which that owner is cut off just after the last message that it got, and its clock stands still while another host takes the disk and acknowledges a write.
The owner sees the same messages and the same times in both, so it gives the same answer, which is stale in the second. Comparing clocks with peers cannot help, since the clock fails only after the cut. A taker that waited for the owner's word would never replace a dead host.
So without a bound on clocks, each read must wait for an answer to something that was sent after it arrived.

## Fix

A lease covers only the reads that had arrived when it was asked for. The owner asks its members, or else the array, while it reads the data, and answers when it has both. A disk has one such request
under way, which serves every read that had arrived by then. The acknowledgement of a later write counts too.

A taker still waits half a second for an owner that it could not seal. That now covers only a clock which shows the same time for a request and for a read that follows it.
The simulator's clocks do not, so the rule `WaitOutLeases` and its story are gone.

The first version asked before it read, so a hit took both times, one after the other. It was left out at first for its cost.

It uncovered a fault in `share/misses.rs`. A disk that has just arrived should get one miss without a permit, but got a second if that came a nanosecond later. Its first reads used to wait for one lease, and so came at the same instant.
The larger burst spoiled the shard's baseline, and a neighbour's miss took 12 ms in `cold_disks_use_all_of_the_array…`. A miss is now free only if all of it is paid for, and that test passes unchanged.

## Test

Both tests in `lab/sim/tests/slow_clocks.rs` fail without the fix. The bug has not been shown on real processes, which share their machine's clock.

`a_request_that_has_waited_before…` in `array_errors.rs` was replaced. It assumed which of two woken requests the executor runs first, which the lease's wait had decided. It now plays its old story and three more, and at least one must have that order.

## Cost

A read that hits waits for a round trip to a mirror. One at a time over NBD, with hosts on loopback, the first version took 187 to 236 µs, against 89 to 102 µs (the medians of three runs).
Without a mirror, as on a write-through disk, a hit waits for a command to the array, and so is no faster than a miss. Each of a disk's members gets a small message for each round of reads.
