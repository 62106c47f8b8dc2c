"""A libvirt guest boots with a disk, and unplugs it. The disk passes to a second guest, which runs
and stops. Nothing uses the disk now, but the second guest can start on no other host for as long as
the first one runs. It is told that the first guest "is running or starting", and to stop that. It
takes no fault.

Promise: docs/high-availability.md: "`virsh start` works on any host", and takes the disks if
nothing uses them.

Cause: `Daemon::user_of` (crates/admin/src/api/guests.rs) believes the note of the first guest's
run, which lists the disks that it booted with, unless the disk still has that run's ticket. Once
the ticket has been replaced or voided, the guest looks like one whose QEMU has yet to connect.

Remedy: have the hook's `started` mark the note, and believe a marked note only while the disk has a
client.
"""
# needs: cores=1 gib=1

import re
import time

from cluster import Cluster
from common import finish, say, wait
from libvirt_guests import counting, ok, works
from libvirt_hosts import DISK, Libvirtd, domain

DATA = """<disk type='network' device='disk'><driver name='qemu' type='raw'/><target dev='sda' bus='scsi'/>
    <source protocol='nbd' name='data'><host transport='unix' socket='/run/tandem/data.nbd'/></source></disk>"""

with Cluster(hosts=3, flash_size="64M") as c:
    for disk in DISK, "data":
        c.run("disk", "create", disk, "--size", "64M")
    with Libvirtd(c, "h1") as h1, Libvirtd(c, "h2") as h2:
        first = domain(
            c,
            edit=lambda xml: counting(xml).replace(
                "</devices>", f"<controller type='scsi' model='virtio-scsi'/>{DATA}</devices>"
            ),
        )
        second, device = c.dir / "second.xml", c.dir / "device.xml"
        device.write_text(DATA)
        second.write_text(
            re.sub("(?s)<disk type='vhostuser'.*?</disk>", "", first.read_text())
            .replace(">example<", ">second<")
            .replace("/run/console", "/run/second")
        )

        def moves():
            ok(h1, f"create {second}")
            ok(h1, "destroy second")
            time.sleep(1)
            started = h2.virsh(f"create {second}")
            h2.virsh("destroy second")
            return started

        assert moves()[0]
        say("control: the second guest starts on another host")
        ok(h1, f"create {first}")
        assert works(h1)
        ok(h1, f"detach-device example {device} --live")
        assert wait(30, lambda: "sda" not in ok(h1, "domblklist example"))
        case = moves()
        say("after the first guest has unplugged the disk:", case)
finish(not case[0], "a start was refused for a guest that had unplugged the disk long before")
