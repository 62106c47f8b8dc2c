"""One of a LUN's two portals is down. Its disk is detached, and `disk remove` refuses, because the
owner had restarted since it got the disk. Without that restart, it succeeds.

Cause: the later run cannot know what the earlier one sent to that portal. See
journal/bugs/closed-socket-delivers-stale-writes.md.

Remedy: end the earlier run's sessions at every portal as soon as the owner has restarted, and
record that.
"""
# needs: cores=1 gib=1

import time

from arrays import Tgt, Valve, cli, sparse
from cluster import Cluster
from common import M, attach, connect, finish, say, write
from etcd_tools import stop_cleanly


def is_removed(with_restart):
    with Cluster(hosts=3, flash_size="64M") as c, Tgt(sparse(c.dir / "lun", 100 * M)) as san:
        second = Valve(san.portal)
        c.run(
            "disk",
            "add",
            "d",
            "--volume",
            san.uri(),
            "--portal",
            second.portal,
            "--size",
            "16M",
            "--allow-preempt-without-abort",
            timeout=60,
        )
        attach(c, "h1")
        if with_restart:
            stop_cleanly(c, "h1")
            c.start("h1")
        assert write(connect(attach(c, "h1")), 0, b"A") == 0
        time.sleep(10)
        second.drop(refuse=True)
        c.run("disk", "detach", "d", "--force")
        code, said = cli(c, "disk", "remove", "d", timeout=20)
        say(code, said)
        return code == 0


assert is_removed(False), "the control failed"
finish(not is_removed(True), "`disk remove` refuses while one of two portals is down")
