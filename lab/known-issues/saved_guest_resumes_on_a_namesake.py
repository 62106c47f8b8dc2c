"""All hosts have been upgraded from 0.3.0, and that is not yet committed. A guest has a managed
save, and its disk is replaced by another of the same name. The guest resumes on that, and
overwrites its data. In the control the upgrade is committed, and the start is refused.

Cause: the old format has no place for `attach --resume`, so a refusal would have no way out. See
journal/bugs/saved-guest-resumes-on-another-disk.md.

Remedy: commit the upgrade.
"""
# needs: cores=1 gib=1

import os

from cluster import Cluster
from common import attach, finish, wait
from etcd_tools import cli
from host_drives import stop
from libvirt_guests import counting, ok, resumes_over_a_write, works
from libvirt_hosts import DISK, Libvirtd, domain


def overwrites(is_committed):
    c = Cluster(hosts=2, flash_size="64M")
    c.launches = os.environ["PREVIOUS_TANDEM"]
    with c:
        c.launches = None
        for host in c.hosts:
            stop(c, host)
            c.start(host)
        if is_committed:
            assert wait(30, lambda: cli(c, "upgrade", "commit")[0] == 0)
        c.run("disk", "create", DISK, "--size", "32M")
        with Libvirtd(c, "h1") as h1:
            ok(h1, f"define {domain(c, edit=counting)}")
            ok(h1, "start example")
            assert works(h1)
            ok(h1, "managedsave example")
            c.run("disk", "detach", DISK)
            c.run("disk", "remove", DISK)
            c.raw(DISK).unlink(missing_ok=True)
            c.run("disk", "create", DISK, "--size", "32M")
            return resumes_over_a_write(c, h1, attach(c, "h1", disk=DISK), "start example")


assert not overwrites(True), "the control failed"
finish(overwrites(False), "a guest resumed on another disk of its disk's name, and overwrote it")
