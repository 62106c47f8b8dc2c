"""After a fail-over, guests' reads wait for a time that grows with the hedges in the log, and not with its size.

Twenty disks write 240 MiB of log in destage debt, while their mirror and standby stop for 6 ms in turn. Their owner dies,
and they are failed over. With about 50,000 hedges, reading the summaries takes 10 s, and no read is answered before. The
control has the same writes and pauses, and no standby. It takes some tens of milliseconds.

That is about 0.2 ms for each hedge, or 0.06 ms where the takers were the mirror and the standby. The 240 real hosts of
journal/where-the-time-goes.md hedged 0.45% of their writes. 400 GB of small writes would so have 450,000 hedges, and by
extrapolation reads would wait for 25 to 90 s, or longer over a real network.

Promise: docs/promises.md lets a read wait for the summaries, which "for 400 GB took about 2.5 s". That benchmark's flash
is made up, and has its whole log on one mirror.

Cause: each change of mirror ends a run at both holders. `Protection::fetch_outline` (crates/protocol/src/owner/protection/
records.rs) asks one holder for one unbroken stretch, so `Log::fetch_outlines` (owner/log/load.rs) makes a round trip for
every run, one after another. For each of those, `Node::outline` (holder/read.rs) reads the segment's whole summary from
flash again, decodes it, and walks it from the start. A segment with 300 runs has its summary read 300 times.

Remedy: ask each holder once for all that it has of a span, gaps and all, with one read of each summary, and merge the
answers at the owner. Give the fail-over benchmark a log that alternates between two mirrors.
"""
# needs: seconds=300 cores=3 gib=5

import re
import time

from common import connect, finish, log, say, wait
from limits_kit import END, cluster, each, follow, write_beside_stutter


def fail_over(standbys):
    """The seconds that the slowest disk takes to load its index."""
    tuning = dict(standbys=standbys, scrub_bytes_per_second=0)
    with cluster(tuning, hosts=4, flash_size="1100M", array_iops=100, flash_latency="100us") as c:
        guests = write_beside_stutter(c, 250_000)
        c.kill("h1")
        began = time.time()
        c.run("host", "failover", "h1", "--to", "h4", "--force", timeout=120)
        served = time.time() - began
        follow(c, guests)

        def first_read(guest):
            assert connect(guest.uri).request("read", 0, 512)[0] == 0
            return time.time() - began

        read = max(each(first_read, guests, 20))

        def loads():
            return re.findall(r"loaded the index.* summaries=([\d.]+)(\w+)", log(c, "h4"))

        assert wait(60, lambda: len(loads()) >= 20)
        summaries = max(
            float(number) * {"s": 1, "ms": 1e-3}.get(unit, 0) for number, unit in loads()
        )
        say(
            f"{standbys} standby: served after {served:.1f} s, first reads after {read:.1f} s, summaries took {summaries:.2f} s"
        )
        for it in guests:
            it.mode = END
        return summaries


slow, control = fail_over(1), fail_over(0)
finish(
    slow > 2.5 and slow > 10 * control,
    f"reads waited {slow:.1f} s for the summaries of 240 MiB, against {control:.2f} s without hedges",
)
