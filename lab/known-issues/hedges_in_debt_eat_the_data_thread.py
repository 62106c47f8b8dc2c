"""A host's data thread gets slower with every record that was ever hedged, for as long as that record is in the log.

A hedge sends a late record to the standby, which so gets one more run of the log. Once a disk has changed its mirror,
no two hosts have its whole log. From then on its owner copies and intersects all holders' runs at every heartbeat,
in one step, to learn that nothing lacks copies. That costs about 3 microseconds a second for each hedge in the log.

Here twenty disks write in destage debt, while their mirror and standby stop for 6 ms in turn. After 60,000 hedges the
guests stop, and the owner's data thread stays a fifth busy. The control has the same writes and pauses, and no standby.
A longer run reached 200,000 hedges, when the idle thread was 69% busy, and a median write took 5.6 ms instead of 0.6.
Only the watermark ends it, and in debt that lags by hours. The 240 real hosts of journal/where-the-time-goes.md made
37 hedges a second each at the peak, which is 130,000 an hour. By extrapolation its thread is full after two or three hours
of a peak that docs/sizing.md says can last for 8.9. Small writes wait behind each step, and destage shares the rest.

Promise: writes run at full speed while flash is under 80% full (docs/architecture.md), and the brief's destage debt.

Cause: `Owner::keep_protected` (crates/protocol/src/owner/repair.rs) calls `underprotected` whenever it is woken, and
`Protection::short_among` (owner/protection/inventory.rs) has a short cut only if `copies` holders have the whole log.
Otherwise it clones every holder's `have`, and `short_of_copies` (replica_map.rs) rebuilds them range by range. Each
status and scrape does the same (`report.rs`), and so does `spare_at` for each holder that is over 55% full.

Remedy: keep the position up to which the log is known to have its copies, and look only past it. Go back only when a
holder's standing changes or it gives up records, and then work in steps that yield.
"""
# needs: seconds=300 cores=3 gib=5

import time

from common import K, M, finish, say
from limits_kit import (
    END,
    G,
    cluster,
    complaints,
    each,
    halt,
    is_protected,
    new_guest,
    report,
    run,
    shard_seconds,
    status,
    stutter,
)

HEDGES = 60_000


def busy_while_idle(standbys, is_enough):
    """The part of its time that the data thread takes without any request, and how many writes were made."""
    with cluster(
        dict(standbys=standbys, scrub_bytes_per_second=0),
        hosts=3,
        flash_size="1500M",
        array_iops=100,
    ) as c:

        def make(n):
            return new_guest(c, f"d{n}", "h1", G, unit=512, area=8 * M, group=1, stride=64 * K)

        guests = each(make, range(20))

        def writes():
            return sum(it.writes for it in guests)

        run(guests, depth=1, rate=400)
        stutter(c, ["h2", "h3"], lambda: is_enough(report(c, "h1")["counters"]["hedges"], writes()))
        assert halt(guests) and not complaints(guests)
        time.sleep(2)
        said, before = report(c, "h1"), shard_seconds(c, "h1")
        time.sleep(5)
        busy = (shard_seconds(c, "h1") - before) / 5
        assert is_protected(c) and said["held_bytes"] < 0.55 * said["flash_bytes"]
        assert sum(it["log_bytes"] for it in status(c)["disks"]) > writes() * 512, (
            "the disks are not in debt"
        )
        say(
            f"{standbys} standby, {writes()} writes, {said['counters']['hedges']} hedges: the idle data thread is {busy:.1%} busy"
        )
        for it in guests:
            it.mode = END
        return busy, writes()


busy, made = busy_while_idle(1, lambda hedges, writes: hedges >= HEDGES or writes > 700_000)
control, _ = busy_while_idle(0, lambda hedges, writes: writes >= made)
finish(
    busy > 3 * control and busy > 0.08,
    f"old hedges keep an idle data thread {busy:.0%} busy, against {control:.0%} without them",
)
