"""With two fault domains, a clean disk's owner stops. Its mirror is evacuated with success, and is
switched off. The takeover waits until that mirror is started again. In the control the evacuation
comes while the owner runs.

Cause: a takeover must hear a host that the superblock names, and only an owner changes those. See
journal/bugs/evacuated-host-is-still-needed.md.

Remedy: have `host evacuate` wait for such disks, or name them.
"""
# needs: cores=1 gib=1

from cluster import Cluster
from commands import detail
from common import attach, connect, finish, read, say, write
from etcd_tools import cli, entry, new_disk
from host_drives import stop


def waits(owner_is_away):
    with Cluster(hosts=4, racks=2, flash_size="64M") as c:
        assert write(new_disk(c, "d", "h1"), 0, b"A") == 0
        c.run("disk", "drain", "d")
        mirror = entry(c)["write_set"][1]["host"]
        if owner_is_away:
            stop(c, "h1")
        c.run("host", "evacuate", mirror, timeout=40)
        c.kill(mirror, "h1")
        code, _ = cli(c, "host", "failover", "h1", timeout=25)
        say("the fail-over exits with", code, detail(c))
        c.start(mirror)
        survivor = next(it for it in c.hosts if it not in ("h1", mirror))
        assert read(connect(attach(c, survivor, "--force")), 0)[1][:1] == b"A"
        return code


assert not waits(False), "the control failed"
finish(waits(True), "a fail-over waited for a host whose evacuation had succeeded")
