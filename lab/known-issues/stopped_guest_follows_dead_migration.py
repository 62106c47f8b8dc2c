"""A migration's destination crashes, and the guest, which never left, is later stopped. It cannot be started on its own host until the operator
settles the migration: by `disk migrate --abort` while the destination is down, or by bringing the disk back if it had come up again.

Cause: libvirt calls the hook alike for a guest that has stopped and for one that has moved (crates/tandem/src/libvirt). The hook must take it for a move,
or a guest that runs at a destination which is only cut off could be started a second time.
Remedy: none is known that is safe with libvirt 9. See journal/bugs/stopped-guest-follows-dead-migration.md."""
from libvirt_hosts import *

with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", DISK, "--size", "128M")
    with Libvirtd(c, "h1") as h1:
        assert h1.virsh(f"define {domain(c)}")[0] and h1.virsh("start example")[0]
        # This is what the destination's hook does. Its host then crashes, so no other call follows there.
        c.run("disk", "migrate", DISK, "--to", "h2"); c.kill("h2")
        assert h1.virsh("destroy example")[0]
        started = h1.virsh("start example"); say("virsh start:", started)
        if not started[0]:
            assert "h2" in started[1]
            c.run("disk", "migrate", DISK, "--abort"); again = h1.virsh("start example"); say("after --abort:", again)
            assert again[0]
finish(not started[0], "a guest that never left cannot be started on its own host")
