# A reader at a migration's destination saw a write twice

A tester of migrations read A, B and then A again at the destination, while a vhost-user guest at the source had a large write of A in flight across a restart.

## Cause

Only the front end [held such reads back](unanswered-write-takes-effect-twice.md), and a forwarded read goes straight to the owner. That had been thought unavoidable, because the reader may be the awaited guest itself.

## Fix

The source answers only once no client has writes to repeat, and each overlapping write that had begun is answered. The first wait ends when the destination says that a guest has arrived, which covers that reader.

A write of over 32 MiB reaches the host as several requests, so the front end now reports the oldest such write. Forwarded reads and checkpoints both wait for it.

## Test

The story for the rule `ForwardNoFirstTry`, and `a_forwarded_read_does_not_wait_for_a_guest_that_has_arrived`, in `lab/sim/tests/rules/switch_overs.rs`. The second replaces a test that required every forwarded read to pass.

## Cost

A tool at the destination now waits whenever one at the source would.
