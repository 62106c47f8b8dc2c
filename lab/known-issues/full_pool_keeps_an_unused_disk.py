"""On a full Ceph pool, `disk remove` fails for a disk that has never been opened. It needs Ceph.

Promise: docs/ceph.md: "When the pool is full ... trims, fences and `disk remove` still work."

Cause: An image gets its fence's object at its first fence, and a full pool makes no new object.
give_back in crates/array/src/rbd/probe.rs takes the fence, through erase_under in removal.rs.

Remedy: Have `disk add` make that object.
"""
# needs: cores=1 gib=1

import time

from arrays import Ceph, cli
from cluster import Cluster
from common import attach, finish, wait

with Ceph() as ceph, Cluster(hosts=3, flash_size="64M") as c:
    for disk in "control", "d":
        c.run("disk", "add", disk, "--volume", ceph.image(disk, "32M"), timeout=60)
    attach(c, "h1", disk="control")
    c.run("disk", "detach", "control")
    for ratio in "nearfull", "backfillfull", "full":
        ceph.run(f"ceph osd set-{ratio}-ratio 0.0001")
    assert wait(60, lambda: ",full" in ceph.run("ceph osd pool ls detail"))
    time.sleep(1)
    assert cli(c, "disk", "remove", "control")[0] == 0
    code, said = cli(c, "disk", "remove", "d", timeout=20)
finish(code, f"`disk remove` fails on a full pool: {said}")
