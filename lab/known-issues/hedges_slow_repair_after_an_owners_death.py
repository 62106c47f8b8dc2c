"""Repair after an owner's death is two to four times slower where hedges have cut the log into runs of a few KiB.

Twenty disks write 240 MiB of log in destage debt, while their mirror and standby stop for 6 ms in turn. The guests stop,
and the owner dies. The control has the same writes and pauses, and no standby.

Promise: the brief's re-protection storm. Until repair ends, a second loss loses acknowledged data.

Cause: no lender has the whole log, and a `Copy` names one range (crates/protocol/src/owner/protection/repair.rs). Many
are on their way at once, but each costs about 30 microseconds on each of four threads.

Remedy: let one `Copy` name many ranges, and answer with exactly those that were stored. That takes a new wire version.
"""
# needs: seconds=300 cores=3 gib=5

import time

from common import M, finish, say, wait
from limits_kit import END, cluster, is_protected, report, write_beside_stutter


def repair(standbys):
    """In MiB a second."""
    tuning = dict(standbys=standbys, scrub_bytes_per_second=0)
    with cluster(tuning, hosts=4, flash_size="1100M", array_iops=100, flash_latency="100us") as c:
        guests = write_beside_stutter(c, 250_000)

        def repaired():
            return sum(report(c, it)["counters"]["repaired_bytes"] for it in ("h2", "h3", "h4"))

        c.kill("h1")
        assert wait(120, lambda: repaired() > 0)
        began, before = time.time(), repaired()
        assert wait(120, lambda: is_protected(c))
        seconds, mib = time.time() - began, (repaired() - before) / M
        assert mib > 40, "the host had too little"
        say(f"{standbys} standby: {mib:.0f} MiB repaired in {seconds:.1f} s")
        for it in guests:
            it.mode = END
        return mib / seconds


slow, control = repair(1), repair(0)
finish(slow < control / 2, f"repair ran at {slow:.0f} MiB/s, against {control:.0f} without hedges")
