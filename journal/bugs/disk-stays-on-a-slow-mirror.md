# After a short stall, a disk stayed on a slow mirror

## Who found it, and how it showed

The benchmark of a slow mirror once had a p99 of 29 ms. In the simulator, a pause of 100 ms at the quick member left a disk on one that takes 20 ms, for over a second.

## Cause

The slow member won a hedge. Its answers then raised the delay before the next hedge above its own time. Only an exchange at random ended that, and only if it took over 15 ms.

## Fix

Each member keeps the round trip that it had while it was last active. At a heartbeat, the disk goes back to a standby with room if its mirror takes over twice as long, plus `hedge_after`.
A disk with drafts staged does not: in the first version, forty of them sent their drafts again in one heartbeat, and a story of floods failed.
Hedging by the quickest member was not built. In a surge, an idle standby's old figure would have had every record hedged.

## Test

`a_disk_that_a_stall_has_sent_to_a_slow_mirror_soon_goes_back_to_the_quick_one` in `lab/sim/tests/sick_parts.rs`. It is the former expected failure, turned round.

## Cost

Where one partner is much nearer than another, the near one fills first, until it is full enough to slow a disk. A standby that has never been active is still tried only at random.

This and the other fixes of the limits (73a7bed0) were timed in turn with 8d3a690c, in plain builds, for 3 s each. These are small writes' p99 in µs. The hypervisor disturbed all but one round of each,
and those two show no cost. The rest cannot exclude one.

| build | the hypervisor's wait, s | `peak` | `mixed` | `database` |
| --- | --- | --- | --- | --- |
| before | 0.7, 1.32, **0.08**, 1.44 | 238, 206, **157**, 245 | 413, 599, **292**, 415 | 662, 210, **361**, 2,660 |
| after | 0.69, **0.05**, 5.14, 0.76 | 260, **162**, 510, 319 | 245, **266**, 17,955, 597 | 846, **293**, 1,416, 1,463 |
