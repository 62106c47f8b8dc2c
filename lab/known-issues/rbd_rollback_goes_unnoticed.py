"""An RBD image that has no room past its disk is rolled back to a snapshot while its owner is dead, which undoes only the later part of a write. The next owner serves the older data, and nothing says so. It needs Ceph.

Cause: All of the image is the guest's, so the stamp is in an object of Tandem's own, which a roll-back leaves as it is. Only the first 4 KiB of a write are sampled.
Remedy: None is known, except to add the disk with a --size that leaves room for a stamp. See journal/bugs/rbd-rollback-goes-unnoticed.md."""
# needs: cores=1 gib=1
from arrays import *

with Ceph() as ceph, Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "add", "d", "--volume", ceph.image("d", "32M"), timeout=60)
    guest = connect(attach(c, "h1"))
    assert write(guest, 0, b"A", 8 * K) == 0; c.run("disk", "drain", "d"); ceph.run("rbd snap create d@old")
    assert guest.request("write", 0, 8 * K, b"A" * 4 * K + b"B" * 4 * K)[0] == 0; c.run("disk", "drain", "d"); assert wait(30, lambda: show(c)["log_bytes"] == 0)
    c.kill(*c.hosts); assert wait(120, lambda: "failed" not in ceph.run("rbd snap rollback --no-progress d@old", check=False))    # once Ceph has given the owner up
    assert ceph.export("d")[4 * K:][:1] == b"A"
    for host in c.hosts: c.start(host)
    code, said = cli(c, "disk", "attach", "d", "--host", "h2", "--force"); assert code == 0 or "back" in said, said
    answer = code == 0 and within(20, read, connect(attach(c, "h2")), 4 * K)
finish(answer == (0, b"A" * 4 * K), "a guest reads older data from an image that was rolled back")
