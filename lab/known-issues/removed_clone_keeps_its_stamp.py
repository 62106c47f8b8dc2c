"""An RBD clone with a stamp is removed while its pool is full. `disk remove` calls it a plain image, but
the stamp stays past the disk's end, also after a repeat with room. It needs Ceph.

Cause: The clone is opened read-only, so `SpareStamp::erase` fails with `PoolFull`. `erase_journal`
passes over that, and deletes the record of the stamp's place.

Control: An image that is no clone loses its stamp on the same full pool.
"""
# needs: cores=1 gib=2

from arrays import Ceph
from cluster import Cluster
from common import M, attach, connect, finish, wait, write


def set_full(is_full: bool) -> None:
    for name, ratio in ("nearfull", 0.85), ("backfillfull", 0.9), ("full", 0.95):
        ceph.run(f"ceph osd set-{name}-ratio {0.0001 if is_full else ratio}")
    assert wait(60, lambda: (",full" in ceph.run("ceph osd pool ls detail")) == is_full)


with Ceph() as ceph, Cluster(hosts=2, flash_size="64M") as c:
    ceph.image("plain", "33M"), ceph.image("parent", "32M")
    for line in (
        "snap create parent@s",
        "snap protect parent@s",
        "clone parent@s d",
        "resize d --size 33M",
    ):
        ceph.run(f"rbd {line}")
    for name in "plain", "d":
        c.run("disk", "add", name, "--volume", ceph.uri(name), "--size", "32M", timeout=60)
        assert write(connect(attach(c, "h1", disk=name)), 0, b"a") == 0
        c.run("disk", "detach", name, "--force")
    set_full(True)
    for name in "plain", "d":
        c.run("disk", "remove", name)
    set_full(False)
    c.run("disk", "remove", "d")
    assert not any(ceph.export("plain")[32 * M :]), "the control failed"
    has_stamp = any(ceph.export("d")[32 * M :])
finish(has_stamp, "a removed clone keeps its stamp")
