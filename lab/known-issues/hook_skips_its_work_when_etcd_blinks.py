"""etcd is down for two seconds as a live migration ends, or is cancelled. The `release` hook should
wait 15 s for it. It exits with 0 at once and does nothing, so the disk is left migrating with no
word in any log, and the guest's next migration is refused until an operator steps in. The same exit
skips the voiding of a stopped guest's ticket.

Promise: HOK10: the hook finishes a migration that has succeeded, and aborts one that libvirt gives
up. HOK11: it gives up after 15 s at a stop.

Cause: `settle` (crates/tandem/src/libvirt/disks.rs) decides by `Operator::show`. Without etcd that
answers from the hosts' figures (`show_without_etcd`), which have no migration.

Remedy: use `Operator::entry`, as the hook's other steps do.
"""
# needs: seconds=300 cores=1 gib=1

import threading
import time

from cluster import Cluster
from common import finish, say, show, wait
from libvirt_guests import counts, migration, ok
from libvirt_hosts import DISK, Libvirtd, domain


def case(cancel, blink):
    with Cluster(hosts=3, flash_size="64M") as c:
        c.run("disk", "create", DISK, "--size", "16M")
        with Libvirtd(c, "h1") as h1, Libvirtd(c, "h2") as h2, Libvirtd(c, "h3") as h3:
            ok(
                h1,
                f"create {domain(c, 'domain-nbd.xml', lambda xml: xml.replace('job=churn', 'job=commit'))}",
            )
            assert wait(90, lambda: counts(h1))
            ok(h1, "migrate-setspeed example 1")
            moving = threading.Thread(target=h1.virsh, args=(migration(h2),))
            moving.start()
            assert wait(
                40,
                lambda: "Dirty rate" in (said := h1.virsh("domjobinfo example")[1])
                or "Normal pages" in said,
            )
            if blink:
                c.kill("etcd")
            began = time.time()
            ok(h1, "domjobabort example" if cancel else "migrate-setspeed example 1000")
            time.sleep(2)
            if blink:
                c.start("etcd")
            away = time.time() - began
            assert away < 10
            moving.join()
            time.sleep(15 * blink)
            left, host = show(c, DISK)["migrating_to"], h1 if cancel else h2
            ok(host, "migrate-setspeed example 1000")
            say(
                "cancelled," if cancel else "completed,",
                f"etcd away for {away:.1f} s:" if blink else "control:",
                "left migrating to",
                left,
                "- the next migration:",
                host.virsh(migration(h3)),
            )
            return left


assert not case(False, False) and not case(True, False)
finish(
    [it for it in (False, True) if case(it, True)],
    "after a short restart of etcd, the hook left a migration unsettled",
)
