"""Two libvirt guests on one host have a `--shared` disk. To empty the host, one is migrated and the
other is shut down. If that stop comes while the first is still being copied, the disk moves at
once. The migrating guest, which still runs at the source, gets I/O errors, and `virsh migrate` goes
on to report success. It takes no fault.

Promise: docs/install.md, What the hook does: when libvirt stops a guest, "The disk stays attached",
and `--finish` is for a guest that it "has sent away". docs/high-availability.md: "Tandem itself
never moves a guest's disks unless a start or a command asks for that."

Cause: `settle` (crates/tandem/src/libvirt/disks.rs) takes any migration of a released guest's disks
for that guest's own, and finishes it.

Remedy: finish only if libvirt's log says that this run ended in a migration, or while nothing else
uses the disk here.
"""
# needs: seconds=300 cores=1 gib=1

import subprocess
import threading

from cluster import Cluster
from common import finish, say, show, wait
from libvirt_guests import console, counting, migration, ok, works
from libvirt_hosts import DISK, Libvirtd, domain


def migrate_slowly(source, to, meanwhile):
    """Returns whether the guest went on writing during the migration and after it."""
    ok(source, "migrate-setspeed example 1")
    outcome = []
    t = threading.Thread(target=lambda: outcome.append(source.virsh(migration(to))))
    t.start()
    assert wait(
        60,
        lambda: outcome
        or b"Data processed"
        in subprocess.run(
            ["virsh", "-c", source.uri, "domjobinfo example"], capture_output=True
        ).stdout,
    )
    meanwhile()
    went_on = works(source, 10, 20)
    say(
        "in mid-migration the disk is at",
        show(c, DISK)["attached_to"],
        "and the guest says:",
        console(source).splitlines()[-2:],
    )
    source.virsh("migrate-setspeed example 1000; migrate-setmaxdowntime example 2000")
    t.join()
    say("virsh migrate:", outcome[0])
    return went_on and works(to if outcome[0][0] else source)


with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", DISK, "--size", "128M")
    c.run("disk", "set", DISK, "--shared")
    with Libvirtd(c, "h1") as h1, Libvirtd(c, "h2") as h2:
        first = domain(c, edit=counting)
        other = c.dir / "other.xml"
        other.write_text(
            first.read_text()
            .replace(">example<", ">other<")
            .replace("/run/console", "/run/other")
            .replace("job=count", "job=cat")
        )
        ok(h1, f"create {first}")
        assert works(h1)
        ok(h1, f"create {other}")
        ok(h1, "destroy other")
        assert migrate_slowly(h1, h2, lambda: None)
        say("control: with the other guest stopped before the migration, all is well")
        ok(h2, f"create {other}")
        is_well = migrate_slowly(h2, h1, lambda: ok(h2, "destroy other"))
finish(not is_well, "a guest lost its disk in mid-migration, because another guest stopped")
