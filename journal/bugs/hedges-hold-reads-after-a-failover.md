# After a fail-over, reads waited for a round trip for each hedge in the log

## Who found it, and how it showed

A tester of limits stopped the mirror and the standby of twenty disks in turn, and then killed their owner. The 240 MiB of log had 50,000 hedges, and no read was answered for 10 s.
Without hedges that took some tens of milliseconds. No data was lost, and every answer was right.

## Cause

Each hedge ends a run at both holders. The load of an index asked one holder for one unbroken stretch at a time, and for each the holder read and walked a whole summary.

## Fix

A holder reads each summary once, and outlines all its runs in a span. The owner merges the answers, and asks another holder only for the first record that is still missing.
So the choice of holders is what it was: none that is a stray, and none that nothing needs. Spans lie between voids, and the replay still checks that each record starts where the last one ended.
[first-read.md](../first-read.md) has the options and the figures at full size.

The tester's script now has its summaries after 0.08 s with 47,000 hedges, and after 0.10 s with none, on a debug build. It has been removed.

While the taker or a holder still runs 0.6.0, that host's part is as slow as before. With 23,000 hedges the summaries took 0.04 s among new hosts, 1.8 s with one old holder, and 2.3 s with an old taker. Every disk read back right in all three.

## Tests

`lab/sim/tests/hedged_log.rs` counts the requests of a fail-over, of a restart with empty flash, and of a migration whose source had no index yet. It also shows that reads wait for a silent holder's runs, although later ones have come.
An ordinary restart or migration needs none of this, since the owner's own flash has no gaps, and a source that has its index sends that.
