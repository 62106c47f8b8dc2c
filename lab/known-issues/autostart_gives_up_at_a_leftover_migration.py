"""A power cut comes in mid-migration, and etcd is over 30 s later than libvirt. The guest is marked
for autostart, and the hook says that it will be started when its disks are ready. It never is, and
nothing says why. A plain `virsh start` at that point ends the leftover migration, and succeeds.
Here `disk migrate --to` leaves the intent that such a cut would.

Promise: docs/install.md, Waiting: "A guest that is marked with `virsh autostart` is then started as
soon as its disks are ready, as after a power cut." docs/runbook.md, A disk is left migrating: "A
guest that has stopped needs neither command under libvirt."

Cause: the process that waits (`Moment::BeforeBooting` in `follow_disk`,
crates/tandem/src/libvirt/disks.rs) calls a plain `attach`, which refuses a migration's source. A
refusal ends the wait.

Remedy: leave a migrating disk to the start that follows, as is done for one that is attached
elsewhere.
"""
# needs: seconds=400 cores=1 gib=1

from cluster import Cluster
from common import attach, finish, say, wait
from libvirt_guests import counting, ok
from libvirt_hosts import DISK, Libvirtd, domain


def is_started_late(c, h1):
    c.kill("etcd")
    started = h1.virsh("start example")
    assert not started[0]
    c.start("etcd")
    return bool(wait(60, lambda: "running" in h1.virsh("domstate example")[1]))


with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", DISK, "--size", "128M")
    attach(c, "h1", disk=DISK)
    with Libvirtd(c, "h1") as h1:
        ok(h1, f"define {domain(c, edit=counting)}")
        ok(h1, "autostart example")
        assert is_started_late(c, h1)
        say("control: the guest was started when etcd was back")
        ok(h1, "destroy example")
        c.run("disk", "migrate", DISK, "--to", "h2")
        runs = is_started_late(c, h1)
        say("with a leftover migration it was started:", runs)
        if not runs:
            say("by hand:", ok(h1, "start example"))
finish(not runs, "an autostart guest was never started, although its disk was ready")
