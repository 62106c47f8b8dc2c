"""An NBD guest is behind a proxy, and the daemon restarts. Another guest connects before the first
is back, and gets the disk. The first can write no more. In the control, which comes before the
restart, another QEMU is refused.

Cause: nothing shows such a guest while it has no connection. See
journal/bugs/second-qemu-behind-another-process.md.

Remedy: none is known.
"""
# needs: cores=1 gib=1

from cluster import Cluster
from common import attach, finish
from host_drives import stop
from nbd_guests import ForkingProxy, nbd_disk, qemu_can_open, socket_of
from shell_guest import Guest

with Cluster(hosts=2, flash_size="64M") as c:
    c.run("disk", "create", "d", "--size", "16M")
    proxy = ForkingProxy(c.dir / "proxy", socket_of(attach(c, "h1")))
    with Guest(c, "first", nbd_disk(proxy.path)) as first:
        first.booted()
        assert first.disk_works()
        assert not qemu_can_open(c, "control", proxy.target), "the control failed"
        proxy.is_open = False
        stop(c, "h1")
        c.start("h1")
        if is_displaced := qemu_can_open(c, "trial", proxy.target):
            with Guest(c, "second", nbd_disk(proxy.target)) as second:
                proxy.is_open = True
                second.booted()
                is_displaced = second.disk_works() and not first.disk_works()
finish(is_displaced, "after a restart, another guest took a running guest's disk")
