# A write that spans an accepted loss is acknowledged without its first parts

## How it showed

Found by the simulator, seed 441126843 at f6d062d4, and it shows at 11646bb9 too. A write of 704 KiB was under way when its disk's data was lost. The operator ran `attach --accept-loss`, and the write was then acknowledged.
A later checkpoint had the volume's first contents in one of its sectors.

## Cause

This is from the trace, and was not proved. A claim hands on a large write without the parts that had committed, so that none takes effect twice. Those parts were among the records that were given up.
The check of reads lets an accepted loss come after any write that was open then, and so misses this. The check of images does not.

## What is left

It is open, and no fix has been tried. It showed too late for one to be attacked before the release. A takeover that voids records for a loss could repeat each waiting write from its start.
Until then, stop the guest before you accept a loss, and check its file system.

## Test

`still_open_a_write_that_spans_an_accepted_loss…` in `lab/sim/tests/known_issues.rs` plays that seed.
