"""etcd is away at the end of a live migration, so the source's hook cannot finish it for a disk
that the guest is not writing to. The migration succeeds, and the guest runs and reads at the
destination. Later, with everything well, it is saved there, as by `libvirt-guests`. It can never be
restored, and is told to discard its memory.

Promise: HOK4, HOK5, docs/install.md: a stop "voids its ticket, unless it was saved". HOK10: the
hook aborts only a migration that libvirt gives up. Nobody wrote to the disk.

Cause: `settle` (crates/tandem/src/libvirt/disks.rs) aborts any migration to this host at `release`,
although this run had arrived and ended in a save. Its ticket was only `Tickets::next`, which dies
with the intent.

Remedy: finish, and do not abort, when the run that ends here has arrived, as when libvirt's log
says `saved`.
"""
# needs: cores=2 gib=1

import threading

from cluster import Cluster
from common import finish, say, show, wait
from libvirt_guests import counts, migration, ok
from libvirt_hosts import DISK, Libvirtd, domain


def case(has_outage):
    with Cluster(hosts=3, flash_size="64M") as c:
        c.run("disk", "create", DISK, "--size", "16M")
        with Libvirtd(c, "h1") as h1, Libvirtd(c, "h2") as h2:
            ok(
                h1,
                f"create {domain(c, 'domain-nbd.xml', lambda xml: xml.replace('job=churn', 'job=commit'))}",
            )
            assert wait(90, lambda: counts(h1))
            ok(h1, "migrate-setspeed example 1")
            moving = threading.Thread(target=ok, args=(h1, migration(h2)))
            moving.start()
            assert wait(
                40,
                lambda: "Dirty rate" in (said := h1.virsh("domjobinfo example")[1])
                or "Normal pages" in said,
            )
            if has_outage:
                c.kill("etcd")
            ok(h1, "migrate-setspeed example 1000")
            moving.join()
            if has_outage:
                c.start("etcd")
            assert (
                wait(30, lambda: all(it["up"] for it in c.run("status")["hosts"]))
                and ok(h2, "domstate example") == "running"
            )
            ok(h2, "save example /run/saved")
            back = h2.virsh("restore /run/saved")
            say(
                "with" if has_outage else "without",
                "the outage, the disk is at",
                show(c, DISK)["attached_to"],
                back,
            )
            return back[0]


assert case(False)
finish(
    not case(True),
    "a guest that was saved in good order cannot be restored, although nobody has written to its disk",
)
