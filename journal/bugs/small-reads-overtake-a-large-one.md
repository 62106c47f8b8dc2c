# Tools' reads kept a guest's large read out

A tester of the limits copied three cold disks with `nbdcopy`. A guest's read of 1 MiB, and the write behind it, had no answer in 40 s.

## Cause

The front end's budget had no queue, so smaller requests took each byte that came free.

## Fix

A request that lacks its disk's or its host's room takes a place in a queue for each. Others get in only beside the oldest one's bytes. Small writes skip the queues.
A strict queue was not chosen: a client that stops asking would then stop its neighbours, where now it costs them one request's room. A reserve for each connection would have let a tenant exceed the host's limit.

The write in the tester's script now takes under 0.1 s. The test is `smaller_reads_do_not_overtake_a_large_one_for_ever` in `crates/frontend/src/budget.rs`.
