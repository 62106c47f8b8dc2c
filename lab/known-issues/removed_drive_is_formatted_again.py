"""One of a host's three drives dies, and the host lets it go. After a boot, a drive that joined
earlier has the dead one's path. The operator takes that drive out with `host drive remove`, and
erases it, as the manual says. At the next start the host formats it, and puts guests' data on it
again. In the control the drive keeps its own path, and is left alone.

Breaks: DRV9 ("After a removal the host leaves that path alone, even if `flash` lists it") and DRV3.

Cause: `Roster::is_dismissed` (crates/protocol/src/roster.rs) takes the entry that joined last for
the last drive at a path. Here that is the dead drive, which nobody dismissed.

Remedy: When a drive is found at a path, clear that path from the entries that have left.
"""
# needs: cores=1 gib=1

import os
import time

from cluster import Cluster
from common import M, attach, connect, fill, finish, say, wait
from host_drives import all_work, drive_paths, drives, states, stop, unplug


def is_left_alone(does_path_change):
    with Cluster(hosts=2, drives=3, flash_size="32M", polling="never", set="hold=1h") as c:
        path, _, dead = drive_paths(c, "h1", 3)
        assert wait(20, lambda: all_work(c, "h1", 3))
        stop(c, "h1")
        unplug(dead)
        if does_path_change:
            os.rename(dead, spare := c.dir / "spare")
            os.rename(path, dead)
            os.rename(spare, path)
            path = dead
        c.start("h1")
        assert wait(30, lambda: sorted(states(c, "h1")) == ["unused", "working", "working"])

        c.run("host", "drive", "remove", "h1", path)
        stop(c, "h1")
        path.write_bytes(bytes(32 * M))
        c.start("h1")
        time.sleep(3)
        c.run("disk", "create", "d", "--size", "32M")
        fill(connect(attach(c, "h1")), 4, b"A")
        say([(os.path.basename(it["path"]), it["state"]) for it in drives(c, "h1")])
        return b"A" * 4096 not in path.read_bytes()


assert is_left_alone(False), "the control failed"
finish(not is_left_alone(True), "a drive that was removed and erased has got guests' data again")
