# Cold reads waited for half a minute while writes flooded the link

## How it showed

In `bench flood`, a guest that kept 32 MiB of cold reads in flight waited for up to 28 s, although the array was nearly idle.

The review of eb67427 listed it from the project's own documents; who first found it was not recorded.

## Cause

No read was stuck. A log of every miss showed that the shard's window for misses had closed to its least, which is one read at a time with a rest after each. The window shrinks whenever reads take 2% longer than
at their best, because it takes that for a queue at the array. But the delay was on the host's own link, and did not fall with the window. In the worst 10 s of that log, records spent 109 ms on the links, reads took 18 ms
against a baseline of 13, and the shard made 72 a second. Three guests' 96 MiB take 11 s at that rate, and longer where the baseline was learned on an idle link.

## Fix

While a shard's records or drafts spend 50 ms or more on the links, its window for misses is at least four (`share/misses.rs`). That is the same sign of a flood that closes the windows for writes.

Adding the link's delay to the latency that the window aims at would have hidden a real queue at the array, and let scans [starve destage](../slow-links.md#cold-scans-starved-destage) again.
A least window in proportion to the delay that reads show beyond their baseline gained too little, since a baseline that is learned in a flood includes most of it.

**That is only a part of a cure.** In ten minutes of the flood afterwards, on a machine with a load average of 150, the longest cold read still took 25 s. That run had no log of misses.
The likely cause is the same: the window also closes when reads are late for any other reason, such as a link that is busy but under 50 ms, or busy cores. A higher least window at all times would end that,
but a fleet's cold disks would then queue at the array, which is what the window is there to prevent.

## Test

`cold_reads_do_not_take_the_queue_of_a_flooded_link_for_one_at_the_array` in `lab/sim/tests/slow_links.rs`.

## Cost

A shard whose link is flooded may keep four reads at a congested array, and not a half. A guest with 32 MiB in flight still waits for as long as its share of the link needs to carry that.

## Attack

Busy cores were [shown to close the window too](busy-host-closes-its-miss-window.md), and now do so only if they delay every read. The flood has not been run again with that change.

Before that change, two more floods at 1 Gbit/s, of four and five minutes, had longest cold reads of 17 and 16 s. In the second, the host as a whole read at least 44 MB/s in every 10 s, and mostly all that its link carries.
So the wait is not one of the whole host. In a third, each shard's figures were logged. The shards had learned different baselines, such as 9.8 and 12.2 ms, and saw much the same latency, since they share the link.
The shard with the lowest baseline took the others' reads for a queue and gave way, and made a third or a half as many reads as another.

This is not fixed. One baseline for the host would close every shard's window on the same noise, so a cure probably needs one window for the host.
`still_open_cold_reads…` in `lab/sim/tests/known_issues.rs` shows a window that closes on a delay which its own reads do not cause.

## Closed

The window now [tests whether shrinking helps](../array-windows.md), so a delay that is no queue of its own holds it back for half a second or so. All of a host's shards hold that trial together, and so find the same baseline.
The test is `cold_reads_do_not_go_one_at_a_time…` in `lab/sim/tests/misses.rs`. The flood has not been run again.
