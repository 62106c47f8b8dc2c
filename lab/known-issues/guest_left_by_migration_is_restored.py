"""A guest's disk has been handed to another host while the guest still runs, as after a migration whose last answer is lost. That stale guest is saved, as
libvirt-guests does at a reboot. When the disk is back, `virsh start` resumes it, and its writes are acknowledged.

Cause: a handover is not counted as a force, and a saved guest may rightly be restored on any host, so the host in its definition proves nothing
(crates/tandem/src/libvirt/origin.rs).
Remedy: discard the saved memory. See journal/bugs/guest-left-by-a-migration-migrates.md."""
from libvirt_hosts import *

def move(c, host):
    uri = c.run("disk", "migrate", DISK, "--to", host)["nbd"]; c.run("disk", "migrate", DISK, "--finish"); return uri

with Cluster(hosts=2, flash_size="64M") as c:
    c.run("disk", "create", DISK, "--size", "128M")
    with Libvirtd(c, "h1") as h1:
        # It is paused until it is restored, so that it has met no error.
        assert h1.virsh(f"define {domain(c)}")[0] and h1.virsh("start example --paused")[0]
        assert write(connect(move(c, "h2")), 0, b"R") == 0
        assert h1.virsh("managedsave example --running")[0]
        move(c, "h1")
        started = h1.virsh("start example"); say("virsh start:", started)
        is_served = started[0] and wait(120, lambda: "progress" in (h1.root / "run/console").read_text(errors="replace"))
        assert is_served or not started[0]
finish(is_served, "a guest that had lost its disk was resumed from its saved memory, and is served")
