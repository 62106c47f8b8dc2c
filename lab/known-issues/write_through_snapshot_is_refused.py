"""A disk is set to write through, and destages all that it had. A snapshot of its volume is a perfect
image, but `disk add` refuses it with `torn-copy`, although docs/backups.md says that it is taken.

Cause: The superblock still has the watermark from the change of policy. Nothing writes it again when
the old log has been destaged.

Control: After `disk drain`, which has nothing to destage, the snapshot is taken.
"""
# needs: cores=1 gib=1

import shutil
import time

from arrays import cli
from cluster import Cluster
from common import K, M, attach, brief, connect, finish, say, show, wait, write

PLACES = range(0, 16 * M, 256 * K)


def add_snapshot(c: Cluster, name: str) -> str:
    c.pause("array")
    shutil.copy(c.raw("d"), c.raw(name))
    c.resume("array")
    assert set(c.raw(name).read_bytes()[: PLACES.stop : PLACES.step]) == set(b"x")
    return cli(c, "disk", "add", name, "--volume", f"{name}.raw", "--size", "16M", "--json")[1]


with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", "d", "--size", "16M")
    guest = connect(attach(c, "h1"))
    assert all(write(guest, at, b"x") == 0 for at in PLACES)
    c.run("disk", "set", "d", "--policy", "write-through")
    assert wait(30, lambda: show(c)["dirty_bytes"] == 0)
    time.sleep(30)
    say(brief(c))
    said = add_snapshot(c, "idle")
    c.run("disk", "drain", "d")
    assert "error" not in add_snapshot(c, "control")
finish("torn-copy" in said, "a good snapshot of a disk that writes through was refused")
