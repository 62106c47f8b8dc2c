# One thread acknowledged a write just after another's sync had failed

This was found by reading, when [the rings came to share their count of failed syncs](../write-cost.md). A drive may drop its cache when a flush fails, and the next flush then succeeds without the writes that were in it.
The count rose only when the failure's own thread reaped it. Until then another thread could report such a write as durable.

A write now counts only once every write that was under way on the drive when it finished has had its result (`crates/runtime/src/flash/device/shared_cache.rs`). One lock around all syncs was rejected, since it would also keep them from overlapping.

The test is `a_write_shares_the_fate_of_a_sync_that_another_thread_has_yet_to_reap`. The race was never produced on a real drive.

A drive that has no volatile cache, or can write past it, needs no flush and pays nothing. On any other, a write can wait for one more write's time, and takes a lock three times. That was not measured.
