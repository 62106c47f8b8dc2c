# After a fail-over without a mirror, overwrites stopped until the debt had drained

A tester of the core found this, with two fault domains and a disk in debt. Once the survivor's journal was nearly full, its guest got almost no answer until the whole inherited log was destaged.

The journal's last room is given out in step with the watermark. The cause was that the way was measured in positions, and a takeover without the old owner skips up to 32 TiB of those.
It is now measured without voids. The other measures of the log already were.

The test is `so_they_do_after_a_failover_has_skipped_far_ahead_in_the_log` in `lab/sim/tests/scarcity.rs`. The fix has no cost.
