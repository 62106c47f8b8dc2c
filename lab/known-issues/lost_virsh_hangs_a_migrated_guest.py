"""`virsh migrate` is killed, as by a dropped ssh session, once the destination has been told to run an
NBD guest. libvirt leaves the source's copy paused, so the running one is rightful. Its writes hang,
with only a note in `status`. `disk show` names the source, so the runbook says to destroy the running
guest. Destroying the paused copy does not end the hang either. Under 0.4.0 the guest just runs.

Promise: B6, and runbook.md: "Destroy the one on the host that `tandem disk show` does not name".

Cause: since e9c7d50d only the source's hook tells its daemon that an NBD guest has left, and
`is_in_doubt` (migration/switch_over.rs) takes a destroyed copy for a guest that had gone on.

Remedy: hand over if the source's QEMU goes with no write since the arrival. Have
the runbook say `migrate --finish`.
"""
# needs: seconds=400 cores=2 gib=2

import os
import subprocess
import time

from cluster import Cluster
from common import brief, finish, say
from libvirt_guests import migration, ok, works
from libvirt_hosts import DISK, Libvirtd, domain
from switch_overs import cable, writing


def hangs():
    with Cluster(hosts=3, flash_size="64M") as c, Libvirtd(c, "h1") as h1, Libvirtd(c, "h2") as h2:
        c.run("disk", "create", DISK, "--size", "32M")
        ok(h1, f"create {domain(c, 'domain-nbd.xml', writing)}")
        assert works(h1)
        line = migration(h2).replace(h2.uri, cable(c.dir / "cable", h2, lambda: virsh.kill()))
        virsh = subprocess.Popen(["virsh", "--connect", h1.uri, line])
        assert virsh.wait() == -9
        time.sleep(3)
        assert "paused" in ok(h1, "domstate example") and "running" in ok(h2, "domstate example")
        before = works(h2, 3, 30)
        say(f"the guest writes: {before}; {brief(c, DISK)}")
        ok(h1, "destroy example")
        after = works(h2, 3, 40)
        say(f"it writes once the paused copy is destroyed: {after}")
        c.run("disk", "migrate", DISK, "--finish")
        assert works(h2)
        return not (before or after)


bad = hangs()
os.environ["TANDEM"] = os.environ["TANDEM_BINARY"] = os.environ["TANDEM_0_4"]
assert not hangs()
finish(bad, "a migrated guest's writes hung until an operator finished the migration")
