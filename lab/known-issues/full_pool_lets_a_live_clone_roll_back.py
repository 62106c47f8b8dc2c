"""An OSD restarts while its pool is full. Each attached clone then has no watch until there is
room, so its live owner counts as dead. An `rbd snap rollback` that was begun meanwhile can then
succeed, and the running guest reads older data. It needs Ceph. New since e2158fff.

The roll-back and the owner's watch both wait for room, and race. Here the owner's link to Ceph
stalls for a few seconds then, far less than Ceph's 30 s. Without that, the owner won 3 of 3.

Promise: RBD8, docs/ceph.md: "While it lives, `rbd snap rollback` fails". Promise 2.

Cause: Renewing a watch is a write, and Client::waiting_pool (crates/array/src/rbd/client.rs) has no
FULL_TRY, so a full pool holds it back. Nothing notices.

Remedy: Log such an image in again once its pool is full, which opens it with FULL_TRY.
"""
# needs: seconds=300 cores=1 gib=1

import subprocess
import time

from arrays import Ceph, dying
from cluster import Cluster
from common import K, M, attach, brief, connect, finish, read, say, wait, within, write


def set_full(is_full):
    ceph.run(f"ceph osd set-full-ratio {0.001 if is_full else 0.97}")
    assert wait(60, lambda: (",full" in ceph.run("ceph osd pool ls detail")) == is_full)
    time.sleep(1)


with Cluster(hosts=3, netns=True, flash_size="64M", polling="never") as c, Ceph(beside=c) as ceph:
    (ceph.dir / "gold").write_bytes(b"A" * 16 * M)
    for line in (
        "rbd import gold gold",
        "rbd snap create gold@base",
        "rbd snap protect gold@base",
        "rbd import gold control",
        "rbd clone gold@base d",
    ):
        ceph.run(line)
    for ratio in "nearfull", "backfillfull":
        ceph.run(f"ceph osd set-{ratio}-ratio 0.001")
    guests = {}
    for disk in "control", "d":
        ceph.run(f"rbd snap create {disk}@old")
        c.run("disk", "add", disk, "--volume", ceph.uri(disk), timeout=60)
        assert write(connect(attach(c, "h2", disk=disk)), 0, b"B") == 0
        c.run("disk", "detach", disk, "--force")
        guests[disk] = connect(attach(c, "h1", disk=disk))
    set_full(True)
    osd = ceph.daemons["osd.0"]
    osd.terminate()
    osd.wait()
    ceph._daemon("osd", 0)
    say(
        "the clone has lost its watch:",
        wait(60, lambda: time.sleep(2) or "none" in ceph.run("rbd status d")),
    )
    rollbacks = [
        subprocess.Popen(
            dying(
                *ceph.enter,
                "rbd",
                "-c",
                ceph.conf,
                "snap",
                "rollback",
                "--no-progress",
                f"{disk}@old",
            )
        )
        for disk in guests
    ]
    time.sleep(2)
    began = time.time()
    c.cut("h1", ["array"])
    set_full(False)
    c.heal()
    say(f"the link stalled for {time.time() - began:.1f} s")
    say("rbd:", [it.wait(60) for it in rollbacks])
    assert within(30, read, guests["control"], 0) == (0, b"B" * 4 * K)
    answer = within(30, read, guests["d"], 0)
    say(brief(c))
finish(
    answer == (0, b"A" * 4 * K),
    "a clone was rolled back under its live owner, and the running guest reads A where B was acknowledged and drained",
)
