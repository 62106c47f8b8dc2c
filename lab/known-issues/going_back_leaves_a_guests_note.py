"""A guest boots under libvirt on a host that runs 0.4.0, before the commit. The host goes back to
0.3.0, the guest is stopped, and later the upgrade is done again and committed. The guest runs
nowhere, but `virsh start` on any other host is refused, because on h1 it "is running or starting".
That lasts until h1 reboots or has run the guest again. It takes no fault.

Promise: GRP10 and high-availability.md (a start takes a stopped guest's disks, and is refused only
while they are in use), with upgrades.md, Going back.

Cause: 0.4.0's hook leaves a `GuestRun` note (crates/admin/src/guest_run.rs) in any format, and
0.3.0's hook does not remove it at `release`. `user_of` (api/guests.rs) discounts a note only if the
entry has seen its ticket, and none is issued before the commit. The package's unit keeps
/run/tandem through restarts.

Remedy: once the guest has started, believe its note only while its QEMU lives.
"""
# needs: cores=2 gib=1

import os
import time

from cluster import Cluster
from common import finish, say, wait
from etcd_tools import cli, stop_cleanly
from libvirt_guests import counting, ok, works
from libvirt_hosts import DISK, Libvirtd, domain

OLD, NEW = os.environ["PREVIOUS_TANDEM"], os.environ["TANDEM"]


def starts_elsewhere(stops_on):
    c = Cluster(hosts=3, flash_size="64M")
    c.launches = OLD
    with c, Libvirtd(c, "h1") as h1, Libvirtd(c, "h2") as h2:

        def install(host, build):
            hook = c.dir / host / "bin/tandem"
            if hook.exists():
                hook.unlink()
                hook.symlink_to(build)
            stop_cleanly(c, host)
            c.launches = build
            c.start(host)
            assert wait(30, lambda: cli(c, "status", "--check")[0] == 0)

        c.run("disk", "create", DISK, "--size", "16M")
        for host in h1, h2:
            ok(host, f"define {domain(c, edit=counting)}")
        install("h1", NEW)
        ok(h1, "start example")
        assert works(h1)
        install("h1", OLD)
        assert works(h1)
        if stops_on == OLD:
            ok(h1, "destroy example")
        for host in c.hosts:
            install(host, NEW)
        if stops_on == NEW:
            ok(h1, "destroy example")
        c.run("upgrade", "commit")
        time.sleep(2)
        started, said = h2.virsh("start example")
        say(ok(h1, "domstate example"), "on h1; on h2:", said)
        return started


assert starts_elsewhere(stops_on=NEW)
finish(
    not starts_elsewhere(stops_on=OLD),
    "a guest that was stopped while its host had gone back can be started on no other host",
)
