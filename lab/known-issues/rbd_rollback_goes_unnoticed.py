"""An RBD image is rolled back, under its attached disk, to a snapshot from before that disk was added. The next owner serves the older data, and nothing says so. It needs Ceph.

Cause: The stamp is an attribute of the image's first object. This snapshot has none, and a trim takes it away too, so its absence proves nothing.
Remedy: None is known that could not stop a healthy disk. See journal/bugs/rbd-rollback-goes-unnoticed.md."""
from arrays import *

with Ceph() as ceph, Cluster(hosts=3, flash_size="64M") as c:
    volume = ceph.image("d", "32M", "--image-feature layering"); ceph.run("rbd snap create d@old")
    c.run("disk", "add", "d", "--volume", volume, timeout=60)
    guest = connect(attach(c, "h1"))
    assert write(guest, 0, b"B") == 0; c.run("disk", "drain", "d"); assert wait(30, lambda: show(c)["log_bytes"] == 0)
    c.kill("h1"); ceph.run("rbd snap rollback --no-progress d@old"); assert ceph.export("d")[0] == 0
    code, said = cli(c, "disk", "attach", "d", "--host", "h2", "--force"); assert code == 0 or "back" in said, said
    answer = code == 0 and within(20, read, connect(attach(c, "h2")), 0)
finish(answer == (0, bytes(4 * K)), "a guest reads older data from an image that was rolled back")
