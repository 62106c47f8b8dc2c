"""A disk grows while its vhost-user guest is paused, and the guest is migrated before it runs again. On QEMU before 9.0 it keeps the old size until it reboots, or the disk grows again.

Cause: The destination's QEMU has read the new size as it started. It passes a notice on to the guest only if the size differs from that.
Remedy: It lies in QEMU, which from 9.0 passes every notice on. With QEMU=backports the bug does not show."""
# needs: cores=1 gib=1
from shell_guest import *

with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", "d", "--size", "64M")
    with Guest(c, "a", vhost(c.run("disk", "attach", "d", "--host", "h1")["vhost_user"])) as a:
        a.booted(); assert a.disk_works(); a.qmp("stop"); c.run("disk", "resize", "d", "--size", "128M")
        with Guest(c, "b", vhost(c.run("disk", "migrate", "d", "--to", "h2")["vhost_user"]) + " -incoming defer") as b:
            uri = f"unix:{b.dir}/m"; b.qmp("migrate-incoming", uri=uri); a.qmp("migrate", uri=uri)
            assert wait(60, lambda: b.qmp("query-status")["status"] == "paused")
            c.run("disk", "migrate", "d", "--finish", "--force"); b.qmp("cont"); assert b.disk_works()
            has_grown = wait(10, lambda: b.sh("blockdev --getsize64 /dev/vda") == str(128 * M))
finish(not has_grown, "the guest has not been told of its disk's new size")
