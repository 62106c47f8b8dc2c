"""A guest's disk has been handed to another host while the guest still runs, as after a migration whose last answer is lost. The operator later brings the disk
back to that stale guest's host, and migrates the guest. Its writes are then acknowledged.

Cause: a handover is not counted as a force, and the guest does come from the disk's host (crates/tandem/src/libvirt/origin.rs).
Remedy: destroy the stale guest first. See journal/bugs/guest-left-by-a-migration-migrates.md."""
from libvirt_hosts import *

def move(c, host):
    uri = c.run("disk", "migrate", DISK, "--to", host)["nbd"]; c.run("disk", "migrate", DISK, "--finish"); return uri

with Cluster(hosts=2, flash_size="64M") as c:
    c.run("disk", "create", DISK, "--size", "128M")
    with Libvirtd(c, "h1") as h1, Libvirtd(c, "h2") as h2:
        assert h1.virsh(f"create {domain(c)} --paused")[0]
        assert write(connect(move(c, "h2")), 0, b"R") == 0
        move(c, "h1")
        moved = h1.virsh(f"migrate --live example {h2.uri} --migrateuri unix://{h2.root}/migration"); say("virsh migrate:", moved)
        is_served = moved[0] and h2.virsh("resume example")[0] and wait(120, lambda: "progress" in (h2.root / "run/console").read_text(errors="replace"))
        assert is_served or not moved[0]
finish(is_served, "a guest that had lost its disk migrated once the disk was back on its host, and is served")
