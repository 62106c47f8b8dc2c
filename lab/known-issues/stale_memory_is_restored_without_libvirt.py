"""Without libvirt, a guest's memory is saved to a file, and another client then writes to its disk.
The guest is restored, and overwrites that write.

Cause: only libvirt has a definition that travels with saved memory and can carry a ticket
(crates/protocol/src/entry/ticket.rs).

Remedy: none is known. See journal/bugs/guest-left-by-a-migration-migrates.md.
"""
# needs: cores=1 gib=1

from cluster import Cluster
from common import connect, finish, read, wait, write
from shell_guest import Guest, vhost

with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", "d", "--size", "64M")
    addresses = c.run("disk", "attach", "d", "--host", "h1")
    disk = vhost(addresses["vhost_user"])
    with Guest(c, "saved", disk) as saved:
        saved.booted()
        assert saved.disk_works()
        saved.qmp("stop")
        saved.qmp("migrate", uri=f"exec:cat > {c.dir}/memory")
        assert wait(60, lambda: saved.qmp("query-migrate").get("status") == "completed")
    other = connect(addresses["nbd"])
    assert write(other, 0, b"N") == 0
    with Guest(c, "restored", disk + " -incoming defer") as restored:
        restored.qmp("migrate-incoming", uri=f"exec:cat {c.dir}/memory")
        assert wait(60, lambda: restored.qmp("query-status")["status"] != "inmigrate")
        restored.qmp("cont")
        assert read(other, 0)[1][:1] == b"N"
        is_overwritten = restored.disk_works() and read(other, 0)[1][:1] != b"N"
finish(is_overwritten, "a guest with stale memory was restored, and overwrote a later write")
