# A failed FUA write hid the loss of a destaged one

## How it showed

One sector of a LUN on tgt could not be written. A drain succeeded without the block, and the guest later read old data.

Found by the review of eb67427.

## Cause

tgt keeps a destaged write in the page cache, and Linux reports its failure once, to the next `fdatasync`. tgt makes one for each FUA write, so a stamp, a frame or a write-through got
the error. Only a failed flush put cached writes in doubt, and the flush that followed succeeded.

## Fix

Every write and flush passes through `owner/array/vouching.rs`. Any failure ends the connection's *streak*. A flush waits for the answers to the writes and flushes that were beside it,
and then vouches only for the writes that were sent in the present streak. A command whose outcome is unknown, or whose sender has stopped waiting, may still take an error, so its connection
vouches for nothing more.

That alone would let one bad sector hold the log for good, since a failed flush does not say which write it has lost. So after any failure the passes of destage are careful: each write is durable
by itself, and the one that fails is halved as before. A complete pass ends that.

The first version made those writes with the FUA bit, and so [lost one on LIO](lio-drops-a-fua-writes-error.md).

## Test

`a_flush_is_believed_although_a_write_took_its_error` in `lab/sim/tests/rules` breaks the drain's promise without the rule. The simulator's array can now lose a cached write and tell any command.
`a_sector_that_fails_only_at_a_later_command_is_found_and_holds_nothing_else_back` covers the careful pass.

## Cost

After a failed write or a broken connection, the next pass syncs each of its writes, and so do all passes while a block stays unwritable. What was unflushed at the failure is written twice.
