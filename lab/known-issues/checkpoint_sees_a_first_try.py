"""A vhost-user client has a large write in flight when the daemon is killed, and is then paused.
Meanwhile one checkpoint shows the start of that write, and the next a tool's overwrite. The
write is then repeated, and the block goes back. The control is a read of the disk, which waits.

Cause: only the front ends hold reads back for a write that may be repeated, and a checkpoint does
not ask them. See journal/bugs/unanswered-write-takes-effect-twice.md.

Remedy: have a checkpoint wait as those reads do.
"""
# needs: cores=1 gib=1

import os
import time

from cluster import Cluster
from common import M, connect, finish, read, say, wait, write
from nbd_guests import tool_can_read
from vmm import DATA, GET_VRING_BASE, Vmm


def in_checkpoint(c, job):
    return read(connect(c.run("disk", "checkpoint", "d", "--job", job)["nbd"]), 0)[1][:1]


slow = {"flash_latency": "50ms", "set": "large_write_window_bytes=32K"}
with Cluster(hosts=3, flash_size="128M", **slow) as c:
    c.run("disk", "create", "d", "--size", "16M")
    addresses = c.run("disk", "attach", "d", "--host", "h1")
    vmm = Vmm(addresses["vhost_user"])
    assert vmm.request("write", 0, 4096) == 0
    vmm.m[DATA : DATA + 4 * M] = b"A" * 4 * M
    status = vmm.offer("write", 0, 4 * M)
    time.sleep(0.4)
    c.kill("h1")
    assert vmm.used() == 1, f"the large write was answered too soon, with {vmm.m[status]}"
    base = vmm.ask(GET_VRING_BASE, bytes(8))
    c.start("h1")
    assert (tool := connect(addresses["nbd"]))
    assert not tool_can_read(addresses["nbd"], 5), "the control failed"
    seen = [in_checkpoint(c, "first")]
    c.run("disk", "checkpoint", "d", "--release", "--job", "first")
    assert write(tool, 0, b"B") == 0
    seen.append(in_checkpoint(c, "second"))
    vmm.start_ring(base)
    os.eventfd_write(vmm.kick, 1)
    assert wait(30, lambda: vmm.m[status] == 0)
    seen.append(read(tool, 0)[1][:1])
    say(seen)
finish(seen == [b"A", b"B", b"A"], "one write of A was seen both before and after a write of B")
