"""The spare MiB of a detached disk's RBD image is cut off, which takes the stamp and none of the
disk. `disk drain` sees that, and passes. After a snapshot, or after the image has been grown again,
the next attach stops the healthy disk as gone back. The control does neither. It needs Ceph.

Cause: `has_gone_back` (array/src/rbd/probe.rs) excuses a stamp that is cut off, but keeps its
record. `Connection::check_size` deletes that only if part of the disk is missing too.

Remedy: delete it in both. See journal/bugs/regrown-rbd-image-loses-its-dirty-data.md.
"""
# needs: seconds=300 cores=1 gib=2

from arrays import Ceph, cli
from cluster import Cluster
from common import K, M, attach, connect, finish, read, say, write


def is_stopped(c, ceph, disk, later_step):
    c.run("disk", "add", disk, "--volume", ceph.image(disk, "33M"), "--size", "32M", timeout=60)
    assert write(connect(attach(c, "h1", disk=disk, timeout=60)), 0, b"A") == 0
    c.run("disk", "detach", disk, "--force", timeout=60)
    before = ceph.export(disk)
    assert before.startswith(b"A" * 4 * K) and any(before[32 * M :]), "it has no data or no stamp"
    ceph.run(f"rbd resize --no-progress {disk} --size 32M --allow-shrink")
    c.run("disk", "drain", disk, timeout=60)
    ceph.run(later_step)
    assert ceph.export(disk)[: 32 * M] == before[: 32 * M]
    code, said = cli(c, "disk", "attach", disk, "--host", "h2")
    say(disk, code, said)
    if code == 0:
        assert read(connect(attach(c, "h2", disk=disk)), 0) == (0, b"A" * 4 * K)
    assert code == 0 or "gone back" in said
    return code != 0


with Ceph() as ceph, Cluster(hosts=2, flash_size="64M", polling="never") as c:
    assert not is_stopped(c, ceph, "control", "rbd info control"), "the control failed"
    stops = [
        is_stopped(c, ceph, "snapped", "rbd snap create snapped@new"),
        is_stopped(c, ceph, "regrown", "rbd resize --no-progress regrown --size 33M"),
    ]
finish(any(stops), "a disk that had lost none of its data was stopped as gone back")
