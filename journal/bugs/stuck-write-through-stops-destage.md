# A write-through to a bad sector stopped its disk's destage

## How it showed

In the simulator, in two ways.

- A disk had no mirror and a full journal, and its guest wrote to a bad sector within 64 KiB after a dirty block. That write was never answered, and the watermark never rose again.
- A disk with the `write-through` policy had [logged a failed write](failed-write-is-read-and-then-gone.md). No write to the healthy sectors in the next 64 KiB was answered.

Found by a tester of [the fix for a full journal](full-journal-freezes-a-guest.md#attack).

## Cause

A write-through keeps its lock until it has succeeded or is in the log, and destage waited for that lock. But the write waited for room in the journal, which only destage frees. And locks are granted in order, so
later write-throughs waited behind destage.

## Fix

A write-through that has failed marks its lock as stuck. Destage stops short of such a range, and passes over what is dirty in it, which holds the watermark back as any block does that it could not write. If the range
is in the log, the write may use the room that is kept for blocks that are logged again, since its record frees the watermark as theirs do.

## Test

`a_write_to_a_bad_sector_does_not_keep_destage_from_emptying_a_full_journal` in `lab/sim/tests/scarcity.rs`, and `a_write_that_waits_for_a_bad_sector_stops_no_write_beside_it` in `lab/sim/tests/array_errors.rs`.

## Cost

A pass that meets a write-through between two of its tries is repeated a second later.

## Attack

**Both hangs came back if another request overlapped the failing write.** A read or a write that waited for the stuck lock kept its place in the queue, for all of its own range. Write-throughs to healthy sectors in that
range waited behind it, and so did destage, for which the failing write was waiting. Now nobody keeps a place while waiting for a stuck lock, and asks again once that is gone. A lock that is only wanted protects nothing,
and requests that are in flight together have no order. The tests are `nor_do_requests_that_wait_for_that_write` in `lab/sim/tests/scarcity.rs`, and `requests_that_wait_for_a_failing_write_stop_no_write_beside_it` in
`lab/sim/tests/array_errors.rs`.

**That starved large requests on a flaky volume.** With 64 small write-throughs in flight inside its megabyte, and one command in five failing, some newer write was nearly always stuck. In sixteen simulated stories
the large read or write waited from 106 s to over ten minutes. Now a waiter stands aside only until the lock that turned it away is gone, and then keeps its place through one more failure than before. The same stories
took 8 to 75 s. The cost is that a write which fails for good can be queued behind for those few tries. The tests are `newer_writes_to_a_flaky_volume_do_not_starve_a_large_request`, which fails without that,
and `a_request_that_has_waited_before…`, both in `lab/sim/tests/array_errors.rs`.

Every user of the locks was read for one that relied on a waiter's place: direct reads, fetching ahead, checkpoints, closing, and the pruning of the index. None does.

That fix was then tried on tgt, with one write in five failed, under both policies. Among 64 small writers, none of 383 reads of their whole megabyte took 2 s, and each had the right data.
With a write that failed for good and a large read waiting behind it, every small writer went on. Nothing was found.

## What is left

That volume failed at once. If half of its failures take up to 4 s, as in the simulator, such a read waits for over 8 s on tgt too, and once took 39 s: [`large_request_starves_on_a_flaky_volume`](../../lab/known-issues/large_request_starves_on_a_flaky_volume.py).
