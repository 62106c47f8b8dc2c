"""Once flash is 55% full, each write to a disk with a checkpoint costs its host time in proportion to all the hedges
in that disk's log. A few thousand of them make a write take a millisecond of the data thread, which all disks share.

A disk holds a backup's checkpoint, and writes on. Its mirror and standby stop for 6 ms in turn until 3,000 records
have been hedged, and are then left alone. The same small writes are timed at under 55% full, which is the control,
and just over it. Nothing is throttled below 80%, and the checkpoint gives way only from 70%.

Promise: writes run at full speed while flash is under 80% full, and under a checkpoint "the write path does not change"
(docs/architecture.md).

Cause: `WritePath::commit` (crates/protocol/src/owner/log/write/mod.rs) notifies `changed` after every commit if the
sweeps rest and the pressure is at least `Fullness::SHORT`. Under a checkpoint they rest for as long as it is held.
That wakes every task of the disk, and `keep_protected` (owner/repair.rs) then calls `underprotected`, which clones and
intersects all holders' runs in one step: see hedges_in_debt_eat_the_data_thread.py.

Remedy: give the sweeps a signal of their own, and raise it only when one is due. Make `underprotected` incremental.
"""
# needs: seconds=240 cores=3 gib=3

import time

from common import M, finish, say, show, wait
from limits_kit import (
    cluster,
    complaints,
    halt,
    new_guest,
    report,
    run,
    shard_seconds,
    stutter,
    verify,
)

with cluster(dict(scrub_bytes_per_second=0), hosts=3, flash_size="768M") as c:
    guest = new_guest(c, "d", "h1", 256 * M)
    c.run("disk", "checkpoint", "d", "--job", "backup")

    def fullness():
        return (it := report(c, "h1"))["held_bytes"] / it["flash_bytes"]

    def cost():
        """Writes a second with one in flight, and the data thread's microseconds for each."""
        writes, seconds = guest.writes, shard_seconds(c, "h1")
        run([guest], depth=1, rate=1000, large_pct=0)
        time.sleep(3)
        assert halt([guest])
        writes, seconds = guest.writes - writes, shard_seconds(c, "h1") - seconds
        disk = show(c)
        assert disk["state"] == "write-back" and not disk["checkpoint"]["broken"], disk
        say(
            f"{fullness():.0%} full: {writes / 3:.0f} of 1000 writes a second, {seconds / writes * 1e6:.0f} us of the data thread for each"
        )
        return seconds / writes

    run([guest], depth=1, rate=1000)
    stutter(c, ["h2", "h3"], lambda: report(c, "h1")["counters"]["hedges"] >= 3000)
    assert halt([guest]) and fullness() < 0.5, "too few writes were hedged"
    say(report(c, "h1")["counters"]["hedges"], "hedges in", guest.writes, "writes")
    below = cost()
    run([guest], large_pct=100, rate=200)
    assert wait(60, lambda: fullness() > 0.56) and halt([guest])
    above = cost()
    assert fullness() < 0.7 and verify([guest]) and not complaints([guest])
finish(
    above > 4 * below,
    f"a write costs the data thread {above / below:.0f} times as much at 56% full as under 55%",
)
