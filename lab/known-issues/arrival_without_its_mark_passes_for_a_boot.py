"""A guest's disk has been handed to another host while the guest still runs. It is then migrated to that very host, where a further hook of the operator's
drops the mark from its definition. It is let in unchecked, and its writes are acknowledged. With the argument `control` the mark stays, and it is refused.

Cause: libvirt calls `prepare` alike for a boot and an arrival. Without the mark this passes for a boot, which any host that has the disk may do
(crates/tandem/src/libvirt/note.rs).
Remedy: have other hooks keep the guest's metadata. See journal/bugs/guest-left-by-a-migration-migrates.md."""
from libvirt_hosts import *

with Cluster(hosts=2, flash_size="64M") as c:
    c.run("disk", "create", DISK, "--size", "128M")
    with Libvirtd(c, "h1") as h1, Libvirtd(c, "h2") as h2:
        assert h1.virsh(f"create {domain(c)} --paused")[0]
        assert wait(60, lambda: h1.virsh("metadata example urn:tandem:libvirt:host:1 --live")[0])
        uri = c.run("disk", "migrate", DISK, "--to", "h2")["nbd"]; c.run("disk", "migrate", DISK, "--finish")
        assert write(connect(uri), 0, b"R") == 0
        if "control" not in sys.argv:
            with open(f"/proc/{h2.p.pid}/root/etc/libvirt/hooks/qemu.d/zz", "w") as hook:
                hook.write("#!/bin/sh\n[ $2 != migrate ] || sed -z 's|<metadata>.*</metadata>||'\n"); os.fchmod(hook.fileno(), 0o755)
        moved = h1.virsh(f"migrate --live example {h2.uri} --migrateuri unix://{h2.root}/migration"); say("virsh migrate:", moved)
        is_served = moved[0] and h2.virsh("resume example")[0] and wait(120, lambda: "progress" in (h2.root / "run/console").read_text(errors="replace"))
        assert is_served or "runbook" in moved[1]
finish(is_served, "a guest that had lost its disk arrived without its mark, passed for a boot, and is served")
