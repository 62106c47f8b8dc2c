# Tools' reads kept a guest's large read out

A tester of the limits copied three cold disks with `nbdcopy`. A guest's read of 1 MiB, and the write behind it, had no answer in 40 s.

## Cause

The front end's budget had no queue, so smaller requests took each byte that came free.

## Fix

A request that lacks its disk's or its host's room takes a place in a queue for each. Others get in only beside the oldest one's bytes. Small writes skip the queues.
A strict queue was not chosen: a client that stops asking would then stop its neighbours, where now it costs them one request's room. A reserve for each connection would have let a tenant exceed the host's limit.

The write in the tester's script now takes under 0.1 s. The test is `smaller_reads_do_not_overtake_a_large_one_for_ever` in `crates/frontend/src/budget.rs`.

## The first fix kept room for ever

A tester of that fix stopped a tool that had asked for 2 MiB and 32 MiB, on a host with four shards. The guest's next large read had no answer until the tool closed. A vhost-user ring that stopped while a read waited did the same to a tool.
The guess above, that such a client costs only one request's room, was wrong: kept room also counts against the disk's reserve.

Room is now kept only while two things hold.

1. The request asks in each of its connection's turns. One rule at the end of the turn covers rings that stop, reads that are paused or wait for a ring that never starts, and an NBD write that is now to be refused. A write whose window is closed keeps its place, because the host's answers open that.
2. It would fit if everything ended that needs no client. What needs one is *stalled*: all that a connection holds while its socket is full or it waits at the gate, a write whose data has not all come, and paused reads. It may belong to the waiter, to another connection or to another disk. A waiter without hope keeps its number, and no room.

Counting every undelivered answer as stalled was not chosen, because a busy tool nearly always has one, and would overtake again.

Two limits remain. Room that is kept behind requests at the host is kept for as long as the array takes to answer them. And a stopped client keeps what it was given: with four shards, one unread answer of 32 MiB is the shard's whole share, and holds up its disk's other large reads, as it did before there were queues.

The tests are those whose names begin with `no_room_is_kept`, in `budget.rs` and `crates/frontend/tests/frontend/scheduling.rs`.
