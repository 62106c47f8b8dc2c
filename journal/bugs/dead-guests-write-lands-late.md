# A dead guest's write changed a block that its successor had read

## How it showed

A VM was killed while a write limit held its writes in the daemon. A new VM read a block, read it again seconds later, and got other data, although it had written nothing.

Found by the review of eb67427.

## Cause

Only writes waited for the writes that a closed connection had left behind. Reads passed them.

## Fix

Every request waits for them.

## Test

`all_requests_wait_for_the_writes_that_a_closed_connection_left_behind` in `crates/frontend/src/budget.rs`. It replaces a test that expected reads to pass.

## Cost

After a connection has gone with writes in flight, the disk's reads and flushes wait until those are answered. That is at most one window of each class. Those that a limit still holds [are dropped](dead-clients-writes-hold-up-reads.md).

## Attack

A client died with eight large writes behind a write limit, and another read at once, for each pair of NBD and vhost-user. No block changed. A client that did so again and again delayed reads of its own disk
by 1 s at most, and those of another disk by 14 ms. At a limit of one write a second, a read still waited after 40 s, and was answered 0.3 s after the limit was raised.
