"""An OSD restarts within seconds of its pool's filling. An attached, journaled image then has no
watch until there is room, so its live owner counts as dead. An `rbd snap rollback` that waits for
room succeeds if the owner's link stalls for a few seconds as that comes, and the running guest
reads older data. It needs Ceph.

Cause: The owner opens its spare watch only once it has seen that the pool is full. If the OSD has
restarted by then, that watch never comes. Which call blocks is not known.

Remedy: Open the spare watch at the login, and ask nothing of the first handle on a full pool. See
journal/bugs/full-pool-lets-a-journaled-image-roll-back.md.
"""
# needs: seconds=300 cores=1 gib=2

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
        "rbd clone gold@base d --image-feature layering,exclusive-lock,journaling",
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
    "a journaled clone was rolled back under its live owner, and the running guest reads A where B was acknowledged and drained",
)
