"""A guest stops with a hot-plugged disk. Its host fails over to h2, and h2 fails over to h1 again.
Both of its disks are on h1, but `backup --group` exits with 0 and lacks the plugged one. One
fail-over does the same after an aborted migration of that disk. The control goes on to h3.

Cause: `OtherDisk::is_kept_in` counts generations against `failed_over_from`. A host leaves that
list when the disk returns to it, and an aborted migration takes a generation too.

Remedy: see journal/bugs/failover-drops-a-stopped-guests-plugged-disk.md.
"""
# needs: cores=1 gib=1

import json
import os
import subprocess
from itertools import pairwise

from cluster import Cluster
from common import finish, say


def tandem(c: Cluster, *args: object, domain: str | None = None) -> str:
    env = {
        **os.environ,
        "TANDEM_CONFIG": str(c.dir / "tandem.toml"),
        "TANDEM_HOST": "h1",
        "TANDEM_LIBVIRT_LOGS": str(c.dir / "libvirt"),
    }
    command = [str(it) for it in (c.binary, *args)]
    return subprocess.check_output(command, env=env, input=domain, text=True, timeout=90)


def hook(c: Cluster, calls: list[str], sockets: list[object]) -> None:
    disk = "<disk type='vhostuser'><source type='unix' path='{}'/></disk>"
    disks = "".join(map(disk.format, sockets))
    domain = f"<domain><name>guest</name><devices>{disks}</devices></domain>"
    for call in calls:
        tandem(c, "libvirt-hook", "guest", *call.split(), "-", domain=domain)


def covered(c: Cluster) -> list[str]:
    report = tandem(c, "backup", "--group", "guest", "--to", c.dir / "backups", "--json")
    return sorted(json.loads(report)["disks"])


def keeps_it(*hosts: str, aborts: bool = False) -> bool:
    with Cluster(hosts=3, flash_size="64M", polling="never") as c:
        disks = ["plugged", "root"]
        for disk in disks:
            c.run("disk", "create", disk, "--size", "8M")
        root = c.dir / "sockets/h1/root.vhost"
        hook(c, ["prepare begin", "start begin", "started begin"], [root])
        plugged = c.run("disk", "attach", "plugged", "--host", "h1")["vhost_user"]
        hook(c, ["stopped end", "release end"], [root, plugged])
        assert covered(c) == disks
        if aborts:
            c.run("disk", "migrate", "plugged", "--to", "h3")
            c.run("disk", "migrate", "plugged", "--abort")
        for old, new in pairwise(hosts):
            c.kill(old)
            c.run("host", "failover", old, "--to", new)
            c.start(old)
        assert all(c.run("disk", "show", it)["owner"] == hosts[-1] for it in disks)
        say(hosts, "aborted migration:", aborts, found := covered(c))
        return "plugged" in found


assert keeps_it("h1", "h2", "h3"), "the control failed"
kept = [keeps_it("h1", "h2", "h1"), keeps_it("h1", "h2", aborts=True)]
finish(not all(kept), "a fail-over has dropped a stopped guest's disk from its backups")
