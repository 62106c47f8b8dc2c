"""A TCP proxy at one portal of LIO holds an owner's writes, and its whole cluster is lost. Another
cluster brings the disk back through the other portal alone, overwrites it, removes it, and adds it
again. An old write then lands on the newer data. The control recovers it through both portals.

Cause: the superblock records no portals, so nothing ends the sessions at one that is left out.

Remedy: record the portals there. See journal/bugs/add-recover-ends-no-session.md.
"""
# needs: seconds=400 cores=1 gib=1

import tempfile
from pathlib import Path

from arrays import begin
from cluster import Cluster
from common import K, M, attach, connect, finish, wait, write
from held_writes import HoldingPortal
from luns import lio

BLOCKS = range(0, 8 * M, 256 * K)


def do_old_writes_land(flags, lun, names_both_portals):
    _, uri, _, second_portal = flags
    proxy, add = HoldingPortal(second_portal), ["disk", "add", "d", "--size", "8M", "--volume"]
    with Cluster(hosts=2, flash_size="64M", polling="never") as c:
        c.run(*add, uri.replace(uri.split("/")[2], proxy.portal), timeout=120)
        old = connect(attach(c, "h1"))
        assert all(write(old, at, b"o") == 0 for at in BLOCKS)
        proxy.is_wanted = lambda data: data.startswith(b"oooo")
        drain = begin(c, "disk", "drain", "d")
        assert proxy.is_holding.wait(30)
        drain.kill()
        c.kill(*c.processes)

    def on_lun():
        return lun.read_bytes()[: BLOCKS.stop : BLOCKS.step]

    with Cluster(hosts=2, flash_size="64M", polling="never") as c:
        portals = ["--portal", second_portal] * names_both_portals
        c.run(*add, uri, *portals, "--recover", timeout=120)
        c.run("recover", "--yes", "--accept-loss", "d")
        new = connect(attach(c, "h1", "--accept-loss"))
        assert all(write(new, at, b"N") == 0 for at in BLOCKS)
        c.run("disk", "detach", "d", "--force")
        c.run("disk", "remove", "d", timeout=60)
        # This takes the unit attention that would have failed the first held write.
        c.run(*add, uri, "--portal", second_portal, timeout=120)
    assert set(on_lun()) == set(b"N")
    proxy.deliver()
    return wait(10, lambda: b"o" in on_lun())


with tempfile.TemporaryDirectory(dir="/dev/shm") as tmp:
    folder = Path(tmp) / "lio"
    with lio(folder, 3, 73 * M) as (luns, _):
        assert not do_old_writes_land(luns[1], folder / "lun-2.raw", True), "the control failed"
        has_landed = do_old_writes_land(luns[2], folder / "lun-3.raw", False)
finish(has_landed, "a lost owner's writes landed on the data of a disk that was recovered")
