"""Repair after the death of a mirror takes a time that grows with the hedges in the log, and not with its size.

Twenty disks write 240 MiB of log in destage debt, while their mirror and standby stop for 6 ms in turn. The guests stop,
and the fuller of those two hosts dies. With about 50,000 hedges, the idle hosts repair about 20 MiB a second. The control
has the same writes and pauses, and no standby. It repairs about ten times as fast.

Promise: the brief's re-protection storm. docs/benchmarks.md says that 600 GB has two copies again after 48 to 72 s, and
docs/sizing.md that partners repair at up to 1,000 MB/s each. Until then a second loss loses acknowledged data.

Cause: each change of mirror ends a run at both holders. `Protection::copy_to` (crates/protocol/src/owner/protection/
repair.rs) sends a `Copy` for one stretch at a time, and `stretch` ends wherever any holder's run does. So each run of a
few KiB costs a request to the target, one from there to the lender, a read and a write of flash, one after another.

Remedy: let one `Copy` name many ranges that have the same lender, and fetch and write those together.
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
            return report(c, "h1")["counters"]["repaired_bytes"]

        before, victim = repaired(), max("h2", "h3", key=lambda it: report(c, it)["held_bytes"])
        c.kill(victim)
        began = time.time()
        assert wait(120, lambda: repaired() > before and is_protected(c))
        seconds, mib = time.time() - began, (repaired() - before) / M
        assert mib > 40, "the host had too little"
        say(f"{standbys} standby: {mib:.0f} MiB repaired in {seconds:.1f} s")
        for it in guests:
            it.mode = END
        return mib / seconds


slow, control = repair(1), repair(0)
finish(slow < control / 4, f"repair ran at {slow:.0f} MiB/s, against {control:.0f} without hedges")
