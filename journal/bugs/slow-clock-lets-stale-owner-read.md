# A stale owner with a slow clock can answer a read

## How it showed

In `still_open_a_stale_owner_with_a_slow_clock_answers_a_read`, an owner's clock runs at a tenth of the others' rate. It is cut off and replaced, and then answers its old guest's read from its cache.

The documents admitted it at eb67427 ([X14](../exceptions.md)); who first found it was not recorded.

## Cause

An owner answers reads for 400 ms of its own time after a mirror or the array last accepted a request. A taker waits for 500 ms of another clock's time.

## Why a fix needs a round trip in each read

Take a read that an owner answers without hearing from anybody after it arrived. Now take a second run, in which that owner is cut off just after the last message that it got, and its clock stands still while another host takes the disk and acknowledges a write.
The owner sees the same messages and the same times in both, so it gives the same answer, which is stale in the second. Comparing clocks with peers cannot help, since the clock fails only after the cut. A taker that waited for the owner's word would never replace a dead host.
So without a bound on clocks, each read must wait for an answer to something that was sent after it arrived.

## The attempt

A scratch build did that: a lease covered only the reads that had arrived before it was asked for. It is three lines of `owner/lease.rs`, and it works. The story no longer broke a promise.
Of some 140 other stories, outside those of the rules, one failed: a neighbour's miss took 12 ms against the array's 4.85 ms, in a test that also depends on its seed. The stories that take away `ReadLease` and `WaitOutLeases` would have to be replaced.

| | as it is | with the attempt |
| --- | --- | --- |
| a read that hits, one at a time over NBD, with hosts on loopback: the medians of three runs | 89 to 102 µs | 187 to 236 µs |

Every hit would pay a round trip to a mirror, and could no longer be a direct read. Without a mirror, hits would wait for a command to the array, and so be no faster than misses.

It was not kept. That is a choice, and not a failure: it would end reads at the speed of local flash for every guest. What it would prevent needs a clock that is slow by over a tenth, on a host that is cut off from its peers, etcd and the array at once.
Only a guest whose disk has already been taken from it gets the old data, and no write depends on a clock.
