# A dead client's writes behind a limit held up every other client

A tester of [the fix for late writes](dead-guests-write-lands-late.md) found this. A client died with eight writes of a MiB behind a limit of one write a second. Another client's read of another block then waited for minutes.

Every request waits for the writes that a closed connection has left in the daemon, and those went on waiting for their limit.

The front ends now tell the host which requests have lost their client (`Event::Abandoned`), and the limiter drops those that it still holds. They were never acknowledged, and no part of them has reached the log.
Letting them pass at once was rejected: a client could then escape its limit by reconnecting.

The tests are `a_dead_clients_requests_leave_the_queue_unpaid…` in the simulator, and `a_dead_clients_write_behind_a_limit_holds_up_nobody_and_never_lands` over both front ends.

It costs one pass over a shard's unanswered requests when a client leaves with some in flight. That was not measured.

A tester of the fix saw one more cost. An NBD client that asks to disconnect, and closes its socket without waiting for its answers, now loses the unanswered writes that a limit holds. Those still in its socket were always dropped.
