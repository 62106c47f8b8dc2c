# After a link broke, one lost ping cost a whole heartbeat

## How it showed

`fragmented_reads_that_a_destination_forwards_over_lossy_links_all_finish` failed after an unrelated change had shifted the simulator's random draws. With 39 other seeds, a read missed its 3 s in 7.

Found by that test; who ran it was not recorded.

## Cause

A peer whose link breaks is pinged at once. If that ping was lost too, the peer counted as down until the next heartbeat, and reads of what only it has waited.

## Fix

The ping is repeated after 20, 60 and 140 ms. The test is unchanged, and none of the 39 seeds misses its limit now, though the slowest comes close.

## Test

That story, and `a_peer_whose_link_breaks_is_pinged_a_few_times_unless_it_was_down_already` in `crates/protocol/src/fleet.rs`.

## Cost

Three more pings for each peer that goes down.
