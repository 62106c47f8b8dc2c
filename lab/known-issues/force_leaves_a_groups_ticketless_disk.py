"""A libvirt guest hot-plugs a new disk at its printed address, as docs/front-ends.md offers, and
the operator puts it in the guest's group with `disk set --group`. `attach --force` of the root disk
to another host exits with 0, and leaves that disk with the forced-out guest, where writes are still
acknowledged. Plain use.

Promise: GRP1, M11: a force moves all of a group's disks on one host, or none. GRP6 excepts only a
disk that has *another guest's* ticket.

Cause: `with_companions` (crates/admin/src/operations/groups.rs) wants equal tickets, and this disk
has none: `Tickets::join` skips one that never had any. By reading, `migrate --to` leaves it behind
too, and so does either command with a `--shared` disk in a group.

Remedy: leave a disk out only if both have tickets, and they differ.
"""
# needs: cores=1 gib=1

import time

from cluster import Cluster
from common import attach, connect, finish, say, show, write
from libvirt_guests import counting, ok, works
from libvirt_hosts import DISK, Libvirtd, domain


def plug(c, host, socket):
    (
        c.dir / "x.xml"
    ).write_text(f"""<disk type="network" device="disk"><driver name="qemu" type="raw"/><source protocol="nbd" name="x">
        <host transport="unix" socket="/run/tandem/{socket}"/></source><target dev="sdb" bus="usb"/></disk>""")
    ok(host, f"attach-device example {c.dir}/x.xml")


def case(at_printed):
    with Cluster(hosts=3, flash_size="64M") as c:
        for disk in (DISK, "x"):
            c.run("disk", "create", disk, "--size", "16M")
        with Libvirtd(c, "h1") as h1:
            ok(h1, f"create {domain(c, 'domain.xml', counting)}")
            assert works(h1)
            uri = attach(c, "h1", *([] if at_printed else ["--guest", "example"]), disk="x")
            plug(c, h1, uri.rsplit("/", 1)[1] if at_printed else "x.nbd")
            c.run("disk", "set", "x", "--group", "example")
            old = connect(uri)
            attach(c, "h2", "--force", disk=DISK)
            time.sleep(2)
            where = [(show(c, it)["group"], show(c, it)["attached_to"]) for it in (DISK, "x")]
            error = write(old, 0, b"z")
            say(
                "printed" if at_printed else "fixed",
                where,
                "- a write at the old guest's address gives",
                error,
            )
            return error == 0


assert not case(False)
finish(case(True), "a force split a group, and the forced-out guest keeps one of its disks")
