"""0.4.0 starts an NBD guest at a printed address, on a disk that an earlier guest's ticket has left
void. After the upgrade the guest migrates, and is saved at its destination before it has written.
Its restore is refused as stale, although nobody has written. The control has no earlier guest.

Cause: the arrival leaves the ticket void, so `Entry::was_stopped_at_source` holds from the start,
and `may_resume` (crates/protocol/src/entry/ticket.rs) does not count the arrival's run as live.

Remedy: none in the code that is cheap. `disk migrate --finish` lets the guest in.
"""
# needs: seconds=300 cores=2 gib=2

import os
import subprocess

from cluster import Cluster
from common import finish, say
from etcd_tools import stop_cleanly
from libvirt_guests import migration, ok, works
from libvirt_hosts import DISK, Libvirtd, domain
from printed_guests import boot, counts_on, define, stem

NEW, OLD = os.environ["TANDEM"], os.environ["TANDEM_0_4"]


def upgrade(c: Cluster, host: Libvirtd) -> None:
    stop_cleanly(c, host.root.name)
    c.binary = c.launches = NEW
    c.start(host.root.name)
    (host.root / "bin/tandem").unlink()
    (host.root / "bin/tandem").symlink_to(NEW)


def is_refused(had_ticket: bool) -> bool:
    cluster = Cluster(hosts=2, flash_size="64M")
    cluster.binary = cluster.launches = OLD
    with cluster as c, Libvirtd(c, "h1") as h1, Libvirtd(c, "h2") as h2:
        c.run("disk", "create", DISK, "--size", "32M")
        if had_ticket:
            ok(h1, f"create {domain(c)}")
            assert works(h1, 1)
            ok(h1, "destroy example")
        old = c.run("disk", "attach", DISK, "--host", "h1")
        define(c, h1, old, novas=False)
        boot(h1)
        assert counts_on(h1)
        upgrade(c, h1)
        upgrade(c, h2)
        c.run("upgrade", "commit")
        new = c.run("disk", "migrate", DISK, "--to", "h2")
        virsh = ["virsh", "--connect", h1.uri, "dumpxml example --migratable"]
        moved = c.dir / "moved.xml"
        moved.write_text(subprocess.check_output(virsh, text=True).replace(stem(old), stem(new)))
        ok(h1, f"{migration(h2)} --xml {moved} --persistent --persistent-xml {moved}")
        ok(h2, "managedsave example")
        done, said = h2.virsh("start example")
        say(said)
        if not done:
            c.run("disk", "migrate", DISK, "--finish")
            ok(h2, "start example")
        assert counts_on(h2) == 2
        return not done


assert not is_refused(had_ticket=False), "the control failed"
finish(is_refused(had_ticket=True), "a rightful guest that was saved after its arrival is refused")
