# Flash that no start would accept still counted as a copy

## How it showed

Both ends of each host's device were zeroed under the daemons, as a partitioning tool does, or the flash files were deleted. Twenty seconds later a
write was acknowledged as having two copies, and `tandem status` was content. A mere restart then lost it.

Found by the review of eb67427.

## Cause

Only a start read the superblocks or looked at the path. The protocol's offsets begin behind the first superblock, so no probe or scrub reached them.

## Fix

A thread reads a superblock ten times a second, past the page cache, and checks that a flash file is still at its path. While both copies are gone or
unreadable on a device that reads elsewhere, or the file is gone, the flash is suspect. It takes no writes, not even the ledger's, and repair can still read it.

By then the daemon may have written to the erased device, which a start would refuse as foreign. So if both ends are all zeros, the thread leaves
a mark, by which the flash comes back as new flash, on which no takeover counts, with whatever records are intact.

Two things were considered and are unsound:

- Writing both superblocks again as they were. An erased device would come back under its old id, and pass for intact and empty.
- Mending one copy while the other is intact. An erasure goes from one end to the other, so the first copy would be mended before the last was reached,
  and then the last from the first. That ends in the same way. A single copy is mended only by a start, as before.

The thread reads as the shards do, and not with a blocking call, which on a hung device would keep the daemon from exiting.

## Test

`lab/e2e/tests/erased_flash.rs`, and the tests in `crates/runtime/src/flash/watch/tests.rs`.

## Cost

One thread, and twenty reads of one sector a second. `FlashFailure` has one more value, on the wire and in the admin API.

A write in the tenth of a second after the erasure counts on that flash until repair has replaced it, like any write that was there before. If its other copy is lost in that time, the
disk says `lost`. It cannot serve old data, because flash without its superblocks never starts under its old id.

## Attack

**Half a second of reading zeros cost intact flash its id.** At first the mark was a pair of superblocks with a new id. A device that read as zeros for a moment, and took writes, had its true superblocks overwritten.
It held the only copy of a write, and after a restart that disk did not open. Now the mark is the first [guard](erasure-cut-short-passes-for-intact.md), which has those very bytes on intact flash, and only a start gives a new id.
The test is `a_device_that_reads_as_zeros_for_a_moment_keeps_its_id`.

An [erasure that was cut short](erasure-cut-short-passes-for-intact.md) gave old data. Ten rounds of the audit's `zeroed-flash`, with 43 zeroings, found nothing.
