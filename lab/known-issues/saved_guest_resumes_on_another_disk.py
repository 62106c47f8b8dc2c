"""A guest has a managed save. Its disk is detached and removed, and another takes its name, as when
a backup is restored into a new volume and added. A tool writes to the new disk. `virsh start` then
gives the guest its old memory, which belongs to the other disk, and it overwrites what the tool has
written. It takes no fault. With the same tool's write on the old disk, the start is refused.

Promise: docs/install.md, Tickets: "the guest must not resume after anybody else has written to
them", and "A guest may migrate or be restored only while the two agree." The weaker checks there
are meant for disks from before an upgrade, and for shared ones. This cluster is new, and the disk
is not shared.

Cause: a new entry's ticket is `NeverIssued`, which no write voids (`Tickets::void`).
`Entry::may_resume` (crates/protocol/src/entry/ticket.rs) then lets in any guest whose count of
forces is 0, whatever ticket it brings. Nothing in the guest's definition names the disk but its
name.

Remedy: let a disk that is made after the commit begin as `Void`, or put each disk's id in the
guest's definition.
"""
# needs: cores=2 gib=1

from cluster import Cluster
from common import attach, connect, finish, say
from libvirt_guests import count_on_disk, counting, ok, works
from libvirt_hosts import DISK, Libvirtd, domain


def start_after_a_write(c, h1, replace):
    ok(h1, "start example --force-boot")
    assert works(h1)
    ok(h1, "managedsave example")
    if replace:
        c.run("disk", "detach", DISK)
        c.run("disk", "remove", DISK)
        c.raw(DISK).unlink(missing_ok=True)
        c.run("disk", "create", DISK, "--size", "128M")
    n = connect(attach(c, "h1", disk=DISK))
    assert (
        n.request(
            "write",
            0,
            512,
            b"500000\n".ljust(512, b"\0") if replace else b"100\n".ljust(512, b"\0"),
        )[0]
        == 0
    )
    n.close()
    return h1.virsh("start example")


with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", DISK, "--size", "128M")
    with Libvirtd(c, "h1") as h1:
        ok(h1, f"define {domain(c, edit=counting)}")
        control = start_after_a_write(c, h1, replace=False)
        say("control, the same disk:", control)
        assert not control[0]
        case = start_after_a_write(c, h1, replace=True)
        say("another disk of that name:", case)
        if case[0]:
            assert works(h1, 2)
            ok(h1, "destroy example")
        found = count_on_disk(c, "h1")
finish(
    found < 500000,
    f"the guest resumed with another disk's memory, and put count {found} over the acknowledged 500000",
)
