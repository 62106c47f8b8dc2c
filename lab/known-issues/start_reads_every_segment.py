"""A host whose flash is empty is killed and started. Before it is ready, it reads from every segment,
so its guests' wait grows with the size of the flash. The control has a quarter as much flash.

Cause: only a segment itself says whether it holds records. See journal/skip-map.md.

Remedy: keep a map of the unused segments that no other release can leave out of date.
"""
# needs: cores=1 gib=1

import subprocess
from pathlib import Path

from cluster import Cluster
from common import finish, say

SEGMENTS_PER_MIB = 8  # on flash of up to 256 MiB


def reads_at_a_start(mib: int) -> int:
    """The flash is put behind a loop device, whose reads the kernel counts."""
    with Cluster(
        hosts=1, flash_size=f"{mib}M", polling="never", set="scrub_bytes_per_second=0"
    ) as c:
        c.kill("h1")
        file = c.flash("h1").rename(c.dir / "drive")
        loop = Path(subprocess.check_output(["losetup", "-f", "--show", file], text=True).strip())
        c.flash("h1").symlink_to(loop)
        counters = Path("/sys/block", loop.name, "stat")
        before = int(counters.read_text().split()[0])
        c.start("h1")
        reads = int(counters.read_text().split()[0]) - before
        say(f"a start on {mib} MiB made {reads} reads")
        assert reads, "the daemon did not use the loop device"
        return reads


more_reads = reads_at_a_start(256) - reads_at_a_start(64)
more_segments = (256 - 64) * SEGMENTS_PER_MIB
finish(
    more_reads >= more_segments,
    f"{more_segments} more empty segments cost a start {more_reads} more reads",
)
