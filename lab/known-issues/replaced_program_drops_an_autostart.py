"""etcd is away, so the hook waits for the disk of a guest that is marked for autostart. An upgrade
replaces the program meanwhile. The guest is not started when etcd is back. In the control the
program stays.

Cause: `leave_waiter` (crates/tandem/src/libvirt/autostart.rs) runs the path that `current_exe`
gives, which by then ends in "(deleted)".

Remedy: run /proc/self/exe.
"""
# needs: seconds=240 cores=1 gib=1

import copy
import shutil
import threading

from cluster import Cluster
from common import finish, wait
from libvirt_guests import ok
from libvirt_hosts import DISK, Libvirtd, domain


def install(c):
    return shutil.copy(c.binary, c.dir / "unpacked").rename(c.dir / "tandem")


def is_started_late(c, h1):
    c.kill("etcd")
    assert not h1.virsh("start example")[0]
    c.start("etcd")
    return wait(25, lambda: "running" in h1.virsh("domstate example")[1])


with Cluster(hosts=2, flash_size="64M") as c:
    c.run("disk", "create", DISK, "--size", "128M")
    installed = copy.copy(c)
    installed.binary = install(c)
    with Libvirtd(installed, "h1") as h1:
        ok(h1, f"define {domain(c)}")
        ok(h1, "autostart example")
        assert is_started_late(c, h1), "the control failed"
        ok(h1, "destroy example")
        threading.Timer(10, install, [c]).start()
        if not (runs := is_started_late(c, h1)):
            ok(h1, "start example")
finish(not runs, "an autostart guest was not started, although its disk was ready")
