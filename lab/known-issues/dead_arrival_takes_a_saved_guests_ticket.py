"""A migration's destination crashes, and comes back. The guest has gone on at its source all the
while. When it is later saved there, as libvirt-guests can do at a host's shutdown, its disk moves
to the old destination, and the saved guest can be restored on no host. Nobody else has touched its
disk. The refusal calls it a stale guest, and tells the operator to discard its memory.

Promise: docs/architecture.md, Which guest may resume: an arrival that fails leaves the old ticket
valid. docs/install.md: a stop "voids its ticket, unless it was saved. The disk stays attached", and
a saved guest's disk "may be moved". docs/runbook.md, A disk is left migrating: "A guest that has
stopped needs neither command under libvirt."

Cause: at `release`, `settle` (crates/tandem/src/libvirt/disks.rs) finishes any migration that is on
record, although libvirt's log says `reason=saved`. `Tickets::hand_over`
(crates/protocol/src/entry/ticket.rs) then replaces the saved guest's ticket with that of the
arrival, which died without having run.

Remedy: finish only if the run has not ended in a save or a stop, which the hook reads from the log
already. The next start ends the migration.
"""
# needs: seconds=300 cores=2 gib=1

import subprocess
import threading

from cluster import Cluster
from common import finish, say, show, wait
from libvirt_guests import counting, migration, ok, works
from libvirt_hosts import DISK, Libvirtd, domain


def break_migration(c, h1, crash):
    with Libvirtd(c, "h3" if crash else "h2") as to:
        ok(h1, "migrate-setspeed example 1")
        outcome = []
        t = threading.Thread(target=lambda: outcome.append(h1.virsh(migration(to))))
        t.start()
        assert wait(
            60,
            lambda: b"Data processed"
            in subprocess.run(
                ["virsh", "-c", h1.uri, "domjobinfo example"], capture_output=True
            ).stdout,
        )
        if crash:
            c.kill("h3")
        else:
            ok(h1, "domjobabort example")
            t.join()
    t.join()
    assert not outcome[0][0]
    if crash:
        c.start("h3")
    assert works(h1)
    ok(h1, "managedsave example")
    say("saved on h1, and the disk is attached to", show(c, DISK)["attached_to"])
    return h1.virsh("start example")


with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", DISK, "--size", "128M")
    with Libvirtd(c, "h1") as h1:
        ok(h1, f"define {domain(c, edit=counting)}")
        ok(h1, "start example")
        assert works(h1)
        control = break_migration(c, h1, crash=False)
        say("control, after a cancelled migration:", control)
        assert control[0] and works(h1)
        case = break_migration(c, h1, crash=True)
        say("after the destination's crash:", case)
finish(
    not case[0],
    "the disk's only guest cannot be restored, because a migration had failed before it was saved",
)
