"""A guest unplugs a data disk, and runs on. The operator moves that disk to another host with `disk
migrate --to` and `--finish`. The running guest's root disk goes along, and the guest gets errors
for good. `attach --force`, the harsher command, spares it. `--to` does list the root disk's
addresses. Plain use.

Promise: B6, and GRP1, GRP2: a group is the disks of one guest. docs/groups.md asks for a change of
group only when a disk passes to another guest.

Cause: nothing takes an unplugged disk out of its group, or ends its ticket. `group_to_force`
(crates/admin/src/operations/groups.rs) makes up for that, and `prepare_group_migration` does not.

Remedy: apply the same test there.
"""
# needs: cores=1 gib=1

import time

from cluster import Cluster
from common import attach, finish, say, show
from libvirt_guests import console, counting, ok, works
from libvirt_hosts import DISK, Libvirtd, domain


def plug(c, host, socket):
    (
        c.dir / "x.xml"
    ).write_text(f"""<disk type="network" device="disk"><driver name="qemu" type="raw"/><source protocol="nbd" name="x">
        <host transport="unix" socket="/run/tandem/{socket}"/></source><target dev="sdb" bus="usb"/></disk>""")
    ok(host, f"attach-device example {c.dir}/x.xml")


def case(*commands):
    with Cluster(hosts=3, flash_size="64M") as c:
        for disk in (DISK, "x"):
            c.run("disk", "create", disk, "--size", "16M")
        with Libvirtd(c, "h1") as h1:
            ok(h1, f"create {domain(c, 'domain.xml', counting)}")
            assert works(h1)
            attach(c, "h1", "--guest", "example", disk="x")
            plug(c, h1, "x.nbd")
            ok(h1, "detach-disk example sdb")
            time.sleep(1)
            for it in commands:
                c.run("disk", *it.split())
            goes_on = works(h1, 5, 10)
            say(
                commands,
                "- the root disk is at",
                show(c, DISK)["attached_to"],
                "-",
                console(h1).splitlines()[-1],
            )
            return goes_on


assert case("attach x --host h2 --force")
finish(
    not case("migrate x --to h2", "migrate x --finish"),
    "moving an unplugged disk took a running guest's root disk",
)
