"""A host dies while one other host has no path to the array. `host failover` gives that host a
share of the disks, although two survivors can reach their volumes. Those disks are not served, and
a repeated fail-over leaves them there. Disks in a group are tried on another host, but a lone disk
is not.

Breaks: B6, "A disk survives any host's death: its guest is served again". No row of promises.md, "A
disk can wait", has this case.

Cause: `Daemon::commands_to_take` in crates/admin/src/api/takeovers.rs skips `check_fit_for` for a
group of one, and `Operator::fail_over` never moves a disk that has left the dead host.

Remedy: check the path for a lone disk too, and decline while there is another host to try.
"""
# needs: cores=1 gib=1

import time

from arrays import cli
from cluster import Cluster
from common import attach, connect, finish, say, show, write


def unserved(lacks_a_path):
    with Cluster(hosts=4, netns=True, flash_size="64M") as c:
        disks = [f"d{n}" for n in range(6)]
        for disk in disks:
            c.run("disk", "create", disk, "--size", "16M")
            assert write(connect(attach(c, "h1", disk=disk)), 0, b"A") == 0
        if lacks_a_path:
            c.cut("h2", ["array"])
        c.kill("h1")
        for _ in range(3):
            code, text = cli(c, "host", "failover", "h1", timeout=30)
            say("failover exits with", code, text.splitlines()[-1][:200] * bool(code))
            if code == 0:
                return []
            time.sleep(10)
        return [disk for disk in disks if show(c, disk)["state"] != "write-back"]


assert not unserved(False)
left = unserved(True)
finish(
    left,
    f"after three fail-overs {left} still wait on the one survivor that cannot reach the array",
)
