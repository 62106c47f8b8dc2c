"""With `skip_map`, the end of a clean drive goes back in time under its daemon. A guest then
writes, that host restarts, and the other loses its flash. The disk opens without those writes, and
does not say `lost`. With the setting off, they are all there.

Cause: the daemon never reads the map again, and the old one skips the segments that took the new
records.

Remedy: read skipped segments in the background. See journal/bugs/old-skip-map-hides-records.md.
"""
# needs: seconds=300 cores=1 gib=2

import os
import time

from cluster import Cluster
from common import K, M, attach, brief, connect, fill, finish, read, say, show, wait, write
from etcd_tools import new_disk


def loses_writes(skip_map):
    with Cluster(hosts=2, flash_size="64M", set=f"skip_map={skip_map}") as c:
        large = c.dir / "large"
        c.run("host", "drive", "add", "h1", large, "--size", "1100M")
        c.run("host", "drive", "remove", "h1", c.flash("h1"))
        guest = new_disk(c, "d", "h1")
        fill(guest, 1, b"a")
        c.run("disk", "drain", "d")
        with open(large, "r+b") as drive:
            older = os.pread(drive.fileno(), 4 * M, 1096 * M)  # all that follows the segments
            for byte in b"b", b"c", b"d", b"e":
                fill(guest, 8, byte)
                c.run("disk", "drain", "d")
            os.pwrite(drive.fileno(), older, 1096 * M)
        time.sleep(10)
        c.pause("array")
        blocks = range(0, 400 * K, 4 * K)
        assert (
            all(write(guest, at, b"N") == 0 for at in blocks)
            and show(c)["underprotected_bytes"] == 0
        )
        c.kill("h1", "h2", "array")
        c.flash("h2").unlink()
        for name in "array", "h1", "h2":
            c.start(name)
        assert wait(60, lambda: show(c)["state"] in ("lost", "write-back"))
        say(brief(c))
        if show(c)["state"] == "lost":
            return True
        guest = connect(attach(c, "h1"))
        missing = sum(read(guest, at)[1][:1] != b"N" for at in blocks)
        say(missing, "blocks are missing")
        return missing > 0


assert not loses_writes("false"), "the control failed"
finish(loses_writes("true"), "an old skip map hid records that counted as copies")
