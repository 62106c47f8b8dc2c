"""Two guests on one host use a `--shared` disk. A plain `virsh migrate` of one, as in any
maintenance, succeeds without a word, and the other gets I/O errors for good. A `virsh start` of the
first on the other host is refused, for just that reason.

Promise: B6: a disk survives a live move. FRE8: `--shared` admits several QEMUs. GRP10.
docs/install.md: the hook takes a disk "if that host has no guest on them, or is silent".

Cause: `start_guest` (crates/admin/src/api/guests.rs) asks nobody for an `Arrival`, and `may_arrive`
checks only the guest that comes.

Remedy: refuse to prepare a migration of a shared disk while its host has more than one QEMU on it.
"""
# needs: cores=1 gib=1

from cluster import Cluster
from common import finish, say
from libvirt_guests import console, counting, migration, ok, works
from libvirt_hosts import DISK, Libvirtd, domain

with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", DISK, "--size", "16M")
    c.run("disk", "set", DISK, "--shared")
    with Libvirtd(c, "h1") as h1, Libvirtd(c, "h2") as h2:
        ok(h1, f"create {domain(c, 'domain.xml', counting)}")
        assert works(h1)
        other = domain(
            c,
            "domain.xml",
            lambda xml: xml.replace(">example<", ">other<")
            .replace("job=churn", "job=sh")
            .replace("/run/console", "/run/other"),
        )
        started = h2.virsh(f"create {other}")
        say("control: a start on h2:", started)
        assert not started[0]
        ok(h1, f"create {other}")
        assert works(h1, 40)
        say("the migration:", h1.virsh(migration(h2, "other")))
        goes_on = works(h1, 5, 15)
        say("the guest that stayed:", console(h1).splitlines()[-1])
        say("its own migration:", h1.virsh(migration(h2)))
finish(not goes_on, "one guest's migration took the disk from another that was running")
