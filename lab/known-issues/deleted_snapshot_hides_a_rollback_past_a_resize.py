"""An RBD image without a stamp is rolled back to before a `disk resize`, which undoes sampled
writes, and the snapshot is deleted before the `disk resize` that the attach advises. The guest then
reads older data from below the cut, and nothing has said that the image went back. It takes a guest
that has trimmed its last write below the cut. It needs Ceph.

The control keeps the snapshot.

Cause: `Connection::check_size` (array/src/rbd) keeps the samples past the cut only while a snapshot
has the image's size, and `Recent::finish` spares one sample below the cut, which the trim takes.

Remedy: store the snapshots' sizes with the samples, or have the manual say to keep the snapshot.
"""
# needs: cores=1 gib=2

from arrays import Ceph, cli
from cluster import Cluster
from common import K, M, attach, connect, finish, read, say, wait, write


def use(c, disk, offsets, byte):
    guest = connect(attach(c, "h1", disk=disk))
    for offset in offsets:
        assert (write(guest, offset, byte) if byte else guest.request("zero", offset, M)[0]) == 0
    c.run("disk", "drain", disk)
    guest.close()


def goes_unnoticed(c, ceph, disk, deletes_snapshot):
    c.run("disk", "add", disk, "--volume", ceph.image(disk, "32M"), timeout=60)
    for offset in [*range(0, 6 * M, M), 20 * M]:
        use(c, disk, [offset], b"A")
    ceph.run(f"rbd snap create {disk}@old")
    use(c, disk, [20 * M], b"B")
    use(c, disk, [24 * M], b"T")
    c.run("disk", "resize", disk, "--size", "64M")
    use(c, disk, range(40 * M, 52 * M, M), b"B")
    use(c, disk, [24 * M], None)
    c.run("disk", "detach", disk, "--force")
    line = f"rbd snap rollback --no-progress {disk}@old"
    assert wait(60, lambda: "failed" not in ceph.run(line, check=False))
    say(disk, cli(c, "disk", "attach", disk, "--host", "h2", timeout=5))
    if deletes_snapshot:
        ceph.run(f"rbd snap rm --no-progress {disk}@old")
    cli(c, "disk", "resize", disk, "--size", "64M", timeout=20)
    if cli(c, "disk", "attach", disk, "--host", "h2", timeout=20)[0]:
        return False
    error, data = read(connect(attach(c, "h2", disk=disk)), 20 * M)
    say(disk, "B was acknowledged at 20 MiB, and the guest reads", error, data[:1])
    return data == b"A" * 4 * K


with Ceph() as ceph, Cluster(hosts=3, flash_size="128M", polling="never") as c:
    assert not goes_unnoticed(c, ceph, "control", False), "the control failed"
    is_stale = goes_unnoticed(c, ceph, "deleted", True)
finish(is_stale, "a roll-back that undid sampled writes went unnoticed")
