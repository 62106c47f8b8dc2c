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

The first two tests in `lab/sim/tests/slow_clocks.rs` fail without the fix. The bug has not been shown on real processes, which share their machine's clock.

`a_request_that_has_waited_before…` in `array_errors.rs` was replaced. It assumed which of two woken requests the executor runs first, which the lease's wait had decided. It now plays its old story and three more, and at least one must have that order.

## Cost

A read that hits waits for a round trip to a mirror. One at a time over NBD, with hosts on loopback, the first version took 187 to 236 µs, against 89 to 102 µs (the medians of three runs).
Without a mirror, as on a write-through disk, a hit waits for a command to the array, and so is no faster than a miss. Each of a disk's members gets a small message for each round of reads.

## Attack

A tester of the fix, who had not written it, found no wrong answer and no hang on real processes. Disks with two copies, with three, and in write-through were taken by force 133 times from an owner that was well, paused
or cut off in three ways. None of the 55,275 reads that their old owners answered was stale. Reads also went on with mirrors paused, cut off or dead, with the owner's flash failed, with the array paused,
over both front ends, and from a checkpoint, whose rate did not change.

These are the medians of 4 KiB hits, one at a time over NBD on a busy machine. The first row has three runs of 2 s, and the others one.

| | before | after |
| --- | --- | --- |
| two copies, all well | 32 to 39 µs | 77 to 109 µs |
| write-through on tgt | 38 µs | 117 µs |
| write-through on Ceph | 37 µs | 379 µs |
| on an array that takes 4 ms: write-through, or both mirrors dead, or three copies and one of two members paused | 0.1 ms | 4.6 to 4.9 ms |

With 32 in flight the first row fell from 73,000 reads a second to 52,000, tgt's from 85,000 to 72,000, and Ceph's from 85,000 to 12,000.

The tester also checked the changed tests, by mutation:

- `a_request_that_has_waited_before…`: the old one failed only because its read now goes ahead of a write that is in flight with it, which is allowed. The new one fails if a waiter that has stood aside never gives way again, which is what the old one was for.
- `WaitOutLeases` could not be kept as a rule, since no simulated clock can break a promise without the wait. But then `slow_clocks.rs` passed with the wait removed, with a lease of 20 ms, and with no lease at all
  for reads that need a task. It now fails for each of those, and for a lease of 1 ms.

A second reader checked the stricter `slow_clocks.rs`. It keeps the old cases and their limits. It fails with a lease of 1 ms, with no lease for direct reads, with none for reads that need a task, and without the taker's wait.
