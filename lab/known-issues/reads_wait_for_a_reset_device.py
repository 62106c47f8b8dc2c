"""A vhost-user client stops its ring, as QEMU does if a guest resets its disk, while the daemon is
being restarted. A request is unfinished. Other clients' reads then wait. In the control the ring
is empty.

Cause: reads wait until a device that may repeat a write has started again, and a reset looks like
a pause. See journal/bugs/reads-wait-for-a-guest-that-reset-its-disk.md.

Remedy: none is known.
"""
# needs: cores=1 gib=1

from cluster import Cluster
from common import K, connect, finish, write
from host_drives import stop
from nbd_guests import tool_can_read
from vmm import GET_VRING_BASE, Vmm


def waits(has_request):
    with Cluster(hosts=2, flash_size="64M") as c:
        c.run("disk", "create", "d", "--size", "16M")
        addresses = c.run("disk", "attach", "d", "--host", "h1")
        vmm = Vmm(addresses["vhost_user"], timeout=30)
        assert vmm.request("write", 0, 4 * K) == 0
        stop(c, "h1")
        if has_request:
            vmm.offer("write", 0, 4 * K)
        vmm.ask(GET_VRING_BASE, bytes(8))
        c.start("h1")
        assert write(connect(addresses["nbd"]), 64 * K, b"T") == 0
        return not tool_can_read(addresses["nbd"], 20)


assert not waits(False), "the control failed"
finish(waits(True), "a read waited 20 s for a device that had been reset")
