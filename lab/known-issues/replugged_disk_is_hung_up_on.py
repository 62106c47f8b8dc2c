"""A vhost-user disk is unplugged with device_del, and plugged in again on the same chardev. As the
guest starts it, the relay hangs up with "Some of the memory regions intersect". With `reconnect`
QEMU logs that the start failed and is served a second later. Without it the disk hangs for good.
libvirt makes a new chardev, as the control does, and is not affected.

Cause: QEMU keeps the socket, and its new device begins again with SET_OWNER and adds every region.
The relay and the daemon still have the old device's regions.

Remedy: Forget the regions at SET_OWNER, or let a region replace those that it overlaps while no
ring runs.
"""
# needs: cores=1 gib=1

import time

from cluster import Cluster
from common import finish, say, wait
from shell_guest import Guest, vhost


def works_again(c, name, path, is_new_chardev):
    with Guest(
        c,
        name,
        vhost(path).replace(",reconnect=1", "") + ",addr=5",
        machine="-accel tcg -machine pc",
    ) as g:
        g.booted()
        assert g.disk_works()
        g.qmp("device_del", id="disk")
        assert wait(20, lambda: "No such" in g.sh("ls /dev/vd*"))
        time.sleep(1)
        if is_new_chardev:
            g.qmp("chardev-remove", id="disk")
            g.qmp(
                "chardev-add",
                id="disk",
                backend={
                    "type": "socket",
                    "data": {"addr": {"type": "unix", "data": {"path": path}}, "server": False},
                },
            )
        assert (
            g.qmp("device_add", driver="vhost-user-blk-pci", id="disk", chardev="disk", addr="5")
            == {}
        )
        works = wait(10, lambda: g.sh("ls /dev/vd*", 5) == "/dev/vda") and g.disk_works(10)
        say(name, bool(works), g.errors()[-1:])
        return works


with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", "d", "--size", "64M")
    path = c.run("disk", "attach", "d", "--host", "h1")["vhost_user"]
    assert works_again(c, "control", path, True)
    hangs = not works_again(c, "same-chardev", path, False)
finish(hangs, "the relay hangs up on a disk that is plugged in again")
