"""On a full Ceph pool, `rbd snap rm` hangs for every attached clone, so the usual way of making
room is closed. It needs Ceph. New since e2158fff.

Promise: RBD8, docs/ceph.md: while a disk is attached, "Snapshots, clones, rbd flatten and rbd
export still work". Destage waits for that room (RBD10).

Cause: librbd has the lock's holder remove the snapshot. `rbd` asks with FULL_TRY, but the owner now
has a clone open through Client::waiting_pool (crates/array/src/rbd/client.rs, full.rs), which holds
back every change.

Remedy: Log such an image in again once its pool is full, as its first trim does. Or say in
docs/ceph.md that the disk must be moved first.
"""
# needs: seconds=240 cores=1 gib=1

import time

from arrays import Ceph
from cluster import Cluster
from common import M, attach, connect, fill, finish, wait


def set_full(is_full):
    ceph.run(f"ceph osd set-full-ratio {0.001 if is_full else 0.97}")
    assert wait(60, lambda: (",full" in ceph.run("ceph osd pool ls detail")) == is_full)
    time.sleep(1)


def is_removed(disk):
    ceph.run(f"timeout 30 rbd snap rm {disk}@backup", check=False)
    return "backup" not in ceph.run(f"rbd snap ls {disk}")


with Ceph() as ceph, Cluster(hosts=3, flash_size="128M") as c:
    (ceph.dir / "gold").write_bytes(b"A" * 16 * M)
    for line in "rbd import gold gold", "rbd snap create gold@base", "rbd snap protect gold@base":
        ceph.run(line)
    for ratio in "nearfull", "backfillfull":
        ceph.run(f"ceph osd set-{ratio}-ratio 0.001")
    ceph.run("rbd import gold control")
    ceph.run("rbd clone gold@base d")
    for disk in "control", "d":
        c.run("disk", "add", disk, "--volume", ceph.uri(disk), timeout=60)
        guest = connect(attach(c, "h1", disk=disk))
        fill(guest, 2, b"B")
        c.run("disk", "drain", disk)
        ceph.run(f"rbd snap create {disk}@backup")
        fill(guest, 2, b"C")
        c.run("disk", "drain", disk)
    set_full(True)
    assert is_removed("control")
    hangs = not is_removed("d")
finish(
    hangs,
    "on a full pool, rbd snap rm of an attached clone was still waiting after 30 s, while a plain image's snapshot went at once",
)
