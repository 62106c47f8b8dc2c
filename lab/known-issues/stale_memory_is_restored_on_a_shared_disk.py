"""A guest's memory is saved to a file, and another client then writes to its shared disk. The guest
is restored, and overwrites that write. In the control the disk is not shared, and QEMU is refused.

Cause: a shared disk is exempt from the check, since its guests expect others' writes.

Remedy: none is known. See journal/bugs/stale-memory-is-restored-without-libvirt.md.
"""
# needs: cores=1 gib=1

from cluster import Cluster
from common import connect, finish, log, read, wait, write
from shell_guest import Guest, vhost


def overwrites(is_shared):
    with Cluster(hosts=2, flash_size="64M") as c:
        c.run("disk", "create", "d", "--size", "64M")
        if is_shared:
            c.run("disk", "set", "d", "--shared")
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
        try:
            restored = Guest(c, "restored", disk + " -incoming defer")
        except (AssertionError, OSError, ValueError):
            assert "--resume" in log(c, "h1")
            return False
        with restored:
            restored.qmp("migrate-incoming", uri=f"exec:cat {c.dir}/memory")
            assert wait(60, lambda: restored.qmp("query-status")["status"] != "inmigrate")
            restored.qmp("cont")
            assert read(other, 0)[1][:1] == b"N"
            return restored.disk_works() and read(other, 0)[1][:1] != b"N"


assert not overwrites(False), "the control failed"
finish(overwrites(True), "a guest with stale memory was restored, and overwrote a write")
