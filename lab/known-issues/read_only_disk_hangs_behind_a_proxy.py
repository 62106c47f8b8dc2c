"""A disk is made read-only under an NBD guest that is behind a forking proxy. After a clean restart
of the daemon, the guest's reads hang. In the control it connects directly.

Cause: its connection comes from a new process, which is told that the export is read-only. QEMU
hangs up on that, and tries again. See journal/bugs/read-only-disk-hangs-after-restart.md.

Remedy: none is known, since such a guest cannot be told from a new client.
"""
# needs: cores=1 gib=1

from cluster import Cluster
from common import attach, finish
from host_drives import stop
from nbd_guests import ForkingProxy, nbd_disk, socket_of
from shell_guest import Guest


def reads(guest):
    said = guest.sh("dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct", 25)
    return "1+0 records out" in (said or "")


def hangs(has_proxy):
    with Cluster(hosts=2, flash_size="64M") as c:
        c.run("disk", "create", "d", "--size", "16M")
        path = socket_of(attach(c, "h1"))
        if has_proxy:
            path = ForkingProxy(c.dir / "proxy", path).path
        with Guest(c, "guest", nbd_disk(path)) as guest:
            guest.booted()
            stop(c, "h1")
            c.start("h1")
            assert reads(guest), "it does not even return to a writable disk"
            c.run("disk", "set", "d", "--read-only")
            assert reads(guest)
            stop(c, "h1")
            c.start("h1")
            return not reads(guest)


assert not hangs(False), "the control failed"
finish(hangs(True), "25 s after a restart, a guest still could not read its read-only disk")
