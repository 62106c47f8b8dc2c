"""An operator interrupts `rbd flatten`, as `status` suggests. The disk, which has a stamp, then
says for ever that its volume has gone back, although nothing has. The only way on that the
documents give, --accept-restore, discards acknowledged writes. It needs Ceph. New since e2158fff.

The flatten begins under a live owner, and gets the lock when that owner's daemon is restarted in
order. No host fails. By reading, any other program that ends with the lock does the same, such as a
backup's `rbd snap create`.

Promise: Promises 1, 2 and 5. RBD8: `flatten` works on an attached disk. docs/runbook.md: "On a disk
whose volume is in order, the flag does nothing", and DAT11. docs/ceph.md says that the disk stops
"if another program has died with the lock", but not that its writes are then lost.

Cause: image_lock::evict in crates/array/src/rbd calls SpareStamp::disown, which records a count
that the image never had. No volume can be "put back" that has it, and --accept-restore drops the
log.

Remedy: Keep that doubt apart from the count, and give the operator a way to say that nothing went
back, which keeps the dirty data. Until then, `status` must not advise stopping the program.
"""
# needs: seconds=500 cores=2 gib=2

import json
import os
import signal
import subprocess
import time

from arrays import Ceph, cli, dying
from cluster import Cluster
from common import M, attach, brief, connect, finish, read, say, show, wait, write


def after_flatten(disk, is_interrupted):
    """What the guest reads in the end where it wrote B."""
    ceph.run(f"rbd clone gold@base {disk}")
    ceph.run(f"rbd resize --no-progress {disk} --size 33M")
    ceph.run(
        f"rbd config image set {disk} rbd_concurrent_management_ops 1"
    )  # with the small objects, so that it takes as long as on a larger image
    c.run("disk", "add", disk, "--volume", ceph.uri(disk), "--size", "32M", timeout=60)
    guest = connect(attach(c, "h1", disk=disk))

    def holder():
        return [it["address"] for it in json.loads(ceph.run(f"rbd lock ls {disk} --format json"))]

    assert write(guest, M, b"C") == 0
    c.run("disk", "drain", disk)
    owner = holder()
    flatten, said = (
        subprocess.Popen(dying("rbd", "-c", ceph.conf, "flatten", disk), stderr=subprocess.PIPE),
        b"",
    )
    while b"%" not in said:
        said += os.read(flatten.stderr.fileno(), 4096) or 1 / 0
    assert write(guest, 0, b"B") == 0 and guest.request("flush")[0] == 0
    c._signal("h1", signal.SIGTERM)
    assert not c.alive("h1", 30)
    assert wait(60, lambda: holder() not in ([], owner))
    c.start("h1")
    say(disk, wait(2, lambda: "lock" in (it := str(show(c, disk)["detail"])) and it))
    if is_interrupted:
        assert flatten.poll() is None
        flatten.terminate()
    flatten.communicate(timeout=200)

    def has_stopped():
        return "gone back" in str(show(c, disk)["detail"])

    assert wait(120, lambda: has_stopped() or show(c, disk)["state"] == "write-back")
    say(brief(c, disk))
    if has_stopped():
        time.sleep(10)
        say("a plain attach:", cli(c, "disk", "attach", disk, "--host", "h1", timeout=10))
        return read(connect(attach(c, "h1", "--accept-restore", disk=disk)), 0)[1][:1]
    return read(connect(attach(c, "h1", disk=disk)), 0)[1][:1]


with Ceph() as ceph, Cluster(hosts=3, flash_size="64M") as c:
    (ceph.dir / "gold").write_bytes(b"A" * 32 * M)
    for line in (
        "rbd import gold gold --object-size 8K",
        "rbd snap create gold@base",
        "rbd snap protect gold@base",
    ):
        ceph.run(line)
    found = after_flatten("d", True)
    say("it reads", found)
    assert after_flatten("control", False) == b"B"
finish(
    found != b"B",
    "after `rbd flatten` was interrupted, a disk whose volume had not gone back opened only with --accept-restore, and an acknowledged and flushed write was gone",
)
