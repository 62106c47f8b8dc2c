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
