"""A host's flash is a file whose file system, here FUSE, hangs during a start. The daemon does not
exit, even when it is killed, so no other can start. In the control the file gives errors instead.

Cause: one of the daemon's threads waits for the file system uninterruptibly. See
journal/bugs/hung-block-device-holds-its-daemon.md.

Remedy: do such a file's I/O in another process.
"""
# needs: cores=1 gib=1

from cluster import Cluster
from common import faulty_flash, finish


def outlives_a_kill(fault):
    with Cluster(hosts=3, flash_size="64M") as c, faulty_flash(c, "h1") as flash:
        c.kill("h1")
        flash.set(fault)
        c.start("h1", timeout=60)
        c.kill("h1")
        stays = c.alive("h1", wait=5)
        flash.set("ok")
        assert not c.alive("h1", wait=20)
        return stays


assert not outlives_a_kill("eio"), "the control failed"
finish(outlives_a_kill("hang"), "a daemon was still there 15 s after SIGKILL")
