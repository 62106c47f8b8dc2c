"""A guest was saved on one host, and is being restored on another. The first host's daemon stops
between the hook's `restore` and its `prepare`, as when that host is being switched off. The restore
then takes the disks by force, which voids its own ticket. It is refused at `started`, and so is
every later restore, even when the host is back. The refusal calls the guest stale, and tells the
operator to discard its memory.

Promise: docs/high-availability.md: a restore is refused if its disk's host is silent, because
"taking it by force would make the saved memory unusable", and when a start is refused "no disk has
moved". docs/architecture.md: a start that fails leaves the old ticket valid.

Cause: `run` in crates/tandem/src/libvirt/mod.rs asks with `Purpose::Restore` only at `restore`,
which moves nothing. The `prepare` that moves the disks asks with `Purpose::Boot`, which may force.

Remedy: let `prepare` refuse to force while the guest's `.restoring` note is fresh, or move the
disks at `restore`.
"""
# needs: seconds=300 cores=1 gib=1

import threading
import time

from cluster import Cluster
from common import finish, say, show, wait
from libvirt_guests import counting, ok, works
from libvirt_hosts import DISK, Libvirtd, domain


def save_and_restore(c, source, to, stop):
    ok(source, f"save example {c.dir}/saved")
    outcome = []
    t = threading.Thread(target=lambda: outcome.append(to.virsh(f"restore {c.dir}/saved")))
    t.start()
    # `prepare` leaves this note before it asks for the disks.
    while t.is_alive() and not (c.dir / "sockets" / to.root.name / "example.run").exists():
        time.sleep(0.0002)
    stop()
    t.join()
    return outcome[0]


with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", DISK, "--size", "128M")
    with Libvirtd(c, "h1") as h1, Libvirtd(c, "h2") as h2:
        ok(h2, f"create {domain(c, edit=counting)}")
        assert works(h2)
        assert save_and_restore(c, h2, h1, lambda: None)[0] and works(h1)
        say("control: a saved guest is restored on another host")
        first = save_and_restore(c, h1, h2, lambda: c.kill("h1"))
        say("the restore during which h1 stops:", first)
        c.start("h1")
        say("the disk is attached to", show(c, DISK)["attached_to"])
        is_restored = first[0] or wait(20, lambda: h2.virsh(f"restore {c.dir}/saved")[0])
finish(
    not is_restored, "a restore took its disk by force, and so made its own saved memory unusable"
)
