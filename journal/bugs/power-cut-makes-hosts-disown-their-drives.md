# One power cut made hosts refuse their own drives

## How it showed

Found by a tester of flash. Ten disks made their first writes as the site lost power. Owner and mirror then refused their drives as somebody else's, for good. If the torn sectors read as zeros, both joined as new flash, and every disk said `lost`.

## Cause

Both ends of a segment were written at once. Four such segments in a row look like a stretch that has been overwritten.

## Fix

No record is sent before its segment's label is durable. [labels-first.md](../labels-first.md) has the options and the cost.

A drive that 0.6.0 has already left in that state is still refused. So is one that loses power while its marks are first written, at a formatting or after an erasure.

## Test

`lab/sim/tests/rules/torn_sectors.rs` tears sectors into noise, zeros and errors, and checks that every segment keeps an end.
`flash_keeps_its_id_however_one_end_of_every_segment_is_torn` in `crates/runtime/src/flash/marks.rs` opens such flash.
