"""A libvirt guest has its disk at a printed address, and is booted and saved under e2158fff's hook.
The package is upgraded. The restore is now refused, and the operator is told that the guest is
stale, although nobody has touched the disk. It takes a disk that was once forced or failed over, or
that a guest once had at its fixed address.

Promise: HOK5, and that what follows e2158fff's manual keeps working ("The hook ignores those").

Cause: since a3a6ab2d the hook checks printed addresses with `may_be_restored`, also for a guest
that the earlier hook gave no ticket on that disk, and no count of forces.

Remedy: check a printed address only if the definition has the `disks` element, which shows that the
new hook started this run.
"""
# needs: cores=2 gib=2

import os
import time

from cluster import Cluster
from common import attach, finish, say
from libvirt_guests import counting, ok, works
from libvirt_hosts import DISK, Libvirtd, domain


def is_refused(past, upgrades):
    with Cluster(hosts=2, flash_size="64M") as c, Libvirtd(c, "h1") as h1:

        def install(binary):
            (link := h1.root / "bin/tandem").unlink()
            link.symlink_to(binary)

        install(os.environ["TANDEM_0_4"])
        c.run("disk", "create", DISK, "--size", "32M")
        if past == "a force":
            attach(c, "h2", disk=DISK)
            attach(c, "h1", "--force", disk=DISK)
        else:
            ok(h1, f"create {domain(c)} --paused")
            time.sleep(2)
            ok(h1, "destroy example")
        printed = os.path.basename(c.run("disk", "attach", DISK, "--host", "h1")["vhost_user"])
        ok(
            h1,
            f"create {domain(c, edit=lambda it: counting(it).replace(DISK + '.vhost', printed))}",
        )
        assert works(h1)
        ok(h1, "save example /run/saved")
        if upgrades:
            install(c.binary)
        done, said = h1.virsh("restore /run/saved")
        say(f"after {past}, upgraded: {upgrades}:", said)
        return not (done and works(h1))


pasts = "a force", "an earlier guest"
bad = [it for it in pasts if is_refused(it, True)]
assert not any(is_refused(it, False) for it in pasts)
finish(bad, f"the upgraded hook refused a rightful saved guest, whose disk had seen {bad}")
