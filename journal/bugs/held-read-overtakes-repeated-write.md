# A read that was held saw a write that was yet to be repeated

## How it showed

Found by the simulator, seed 441004804 at b3da5701. A claim ended with unanswered writes, and the next one adopted them. A read saw one, a newer write replaced it, and the old write's repeat brought it back.

## Cause

Reads wait for such repeats. But a read that had been held while the claim was closing was routed before the writes that the claim handed on, and a direct read begins at once.
A new claim used to have no lease, which sent that read to a task, and so after those writes. [The fix for slow clocks](slow-clock-lets-stale-owner-read.md) took that accident away.

## Fix

Writes that an earlier claim left unfinished are routed first.

## Test

`a_read_that_waited_for_a_claim_to_end…` in `lab/sim/tests/rolled_back_volume.rs`.

## Cost

None.

## Attack

A tester of the fix, who had not written it, showed the bug on real processes. The owner lost its mirrors and the array with five writes in flight, under a write limit. Its volume came back older, and a read arrived
while etcd was paused and the claim was closing. At 127e49ee that read saw the last write, and the write's repeat then replaced a newer one, in two runs of two. With the fix the read waited, in four runs of four.

The tester also read the code for anything else that had relied on a read's wait for its lease, and found one change: a read that meets damaged data now fails without a lease.
So a replaced owner can say that data is damaged, where it would have said that the disk has moved. It returns no data either way.

Such an answer now waits for a lease too, which costs it a round trip. `a_replaced_owner_does_not_call_a_block_damaged…` in `lab/sim/tests/forced_attach.rs` fails without that.
