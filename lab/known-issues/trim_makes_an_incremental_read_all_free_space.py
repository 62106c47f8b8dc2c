"""On a LUN that does not report its holes, the backup after a guest's `fstrim` reads all of the free space from the array.

Many guests trim weekly, and XFS then trims all free space, used or not. Nothing has changed, and the image stays small.
But the run reads as much as a full one, holds its checkpoint for as long, and calls itself incremental. That is so on any
thick LUN, and by journal/incremental-backups.md on LIO. The controls are the same disk without the trim, and a volume
that reports holes, where the run reads nothing.

It breaks "later runs copy only what has changed". No byte is wrong.

Cause: the map of changes has one bit for writes and trims alike (crates/protocol/src/owner/written.rs). Once a trim is
destaged, only the array could say that the range is zeros (`holes_in` in owner/image_status.rs).

Remedy: keep a second, coarse map of ranges that were zeroed whole and not written since. Until then, say so in the manual.
"""

# needs: seconds=240 cores=1 gib=2
import os

from cluster import Cluster
from commands import add_lun
from common import M, attach, connect, fill, finish, tgt
from reports_kit import backup


def read_after_a_trim(c):
    link, to = connect(attach(c, "h1")), c.dir / "backups"

    def night():
        report = backup(c, to, "d", seconds=150)["d"]
        return report["full"], report["copied_bytes"] >> 20

    fill(link, 8, b"x")
    assert night()[0]
    fill(link, 1, b"y")
    c.run("disk", "drain", "d")
    assert night() == (False, 1), "the control failed"
    assert link.request("trim", 8 * M, 504 * M)[0] == 0
    c.run("disk", "drain", "d", timeout=100)
    is_full, mib = night()
    assert not is_full
    return mib


with Cluster(hosts=3, polling="never", flash_size="64M", array_latency="1ms") as c:
    c.run("disk", "create", "d", "--size", "512M")
    assert read_after_a_trim(c) == 0, "the control failed"
with Cluster(hosts=3, polling="never", flash_size="64M") as c:
    lun = c.dir / "lun"
    lun.touch()
    os.truncate(lun, (512 + 65) * M)
    with tgt(lun) as uri:
        add_lun(c, uri + "1", "512M")
        mib = read_after_a_trim(c)
finish(
    mib > 100,
    f"after a trim of space that was never written, an incremental run read {mib} of the disk's 512 MiB",
)
