"""`disk add` accepts an RBD image whose data pool the user has no right to. The disk attaches, and
acknowledges writes that it cannot destage. It needs Ceph.

The user has just the capabilities that docs/ceph.md gives. Every image on an erasure-coded pool has
such a data pool. The first destage also bans the host's shared client, and the disk can then fence
no more.

Promise: docs/ceph.md, Adding an image: `disk add` "refuses, and changes nothing" if "the user may
not ... write to the pool".

Cause: adopt in crates/array/src/rbd/probe.rs tries a write only on the fence's object, which is in
the image's own pool.

Remedy: Try the same harmless write in the pool that rbd_get_data_pool_id names, and give that pool
in the document's capabilities.
"""
# needs: cores=1 gib=1

from arrays import Ceph, cli
from cluster import Cluster
from common import attach, connect, finish, say, write


def is_added_and_drains(disk):
    code, said = cli(c, "disk", "add", disk, "--volume", ceph.uri(disk))
    if code:
        say(said)
        return False, False
    assert write(connect(attach(c, "h1", disk=disk)), 0, b"A") == 0
    code, said = cli(c, "disk", "drain", disk, timeout=20)
    say(said)
    return True, code == 0


with Ceph() as ceph, Cluster(hosts=3, flash_size="64M") as c:
    ceph.run("ceph osd pool create data 8")
    ceph.run("rbd pool init data")
    ceph.image("control", "32M")
    assert is_added_and_drains("control") == (True, True)
    ceph.image("d", "32M", "--data-pool data")
    outcome = is_added_and_drains("d")
finish(
    outcome == (True, False),
    "an image whose data pool cannot be written became a disk, which acknowledged a write and cannot drain",
)
