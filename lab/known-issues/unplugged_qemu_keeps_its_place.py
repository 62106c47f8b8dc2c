"""A QEMU gives up an NBD disk while the daemon is being restarted. Another QEMU is then refused for
as long as the first one runs. Without the restart, it is served.

Cause: the new daemon cannot tell that QEMU from one that has yet to reconnect. See
journal/bugs/two-guests-share-a-disk.md.

Remedy: none is known.
"""
# needs: cores=1 gib=1

import time

from cluster import Cluster
from common import attach, finish, say, wait
from etcd_tools import stop_cleanly
from shell_guest import Guest


def plug(guest, disk, uri):
    answer = guest.qmp(
        "blockdev-add",
        driver="nbd",
        export=disk,
        server={"type": "unix", "path": uri.split("socket=")[1]},
        **{"node-name": disk},
    )
    say(answer)
    return answer == {}


def is_passed_on(disk, with_restart):
    c.run("disk", "create", disk, "--size", "16M")
    uri = attach(c, "h1", disk=disk)
    assert plug(first, disk, uri) and not plug(second, disk, uri)
    if with_restart:
        stop_cleanly(c, "h1")
    assert first.qmp("blockdev-del", **{"node-name": disk}) == {}
    if with_restart:
        c.start("h1")
    return wait(40, lambda: time.sleep(2) or plug(second, disk, uri))


with (
    Cluster(hosts=3, flash_size="64M") as c,
    Guest(c, "first", "") as first,
    Guest(c, "second", "") as second,
):
    assert is_passed_on("control", False), "the control failed"
    is_served = is_passed_on("case", True)
finish(not is_served, "a QEMU that has unplugged a disk keeps another out")
