"""A guest stops with a hot-plugged disk, and its host is failed over without `--to`. That disk goes
to another host than its group, and `backup --group` exits with 0 and lacks it. The control names
one host for both.

Cause: `movable_groups` places a disk without a group by itself.

Remedy: see journal/bugs/failover-drops-a-stopped-guests-plugged-disk.md.
"""
# needs: cores=1 gib=1

import json
import os
import subprocess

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


def keeps_it(*options: str) -> bool:
    with Cluster(hosts=3, flash_size="64M", polling="never") as c:
        disks = ["plugged", "root"]
        for disk in disks:
            c.run("disk", "create", disk, "--size", "8M")
        root = c.dir / "sockets/h1/root.vhost"
        hook(c, ["prepare begin", "start begin", "started begin"], [root])
        plugged = c.run("disk", "attach", "plugged", "--host", "h1")["vhost_user"]
        hook(c, ["stopped end", "release end"], [root, plugged])
        assert covered(c) == disks
        c.kill("h1")
        c.run("host", "failover", "h1", *options)
        say(options, [c.run("disk", "show", it)["owner"] for it in disks], found := covered(c))
        return "plugged" in found


assert keeps_it("--to", "h2"), "the control failed"
finish(not keeps_it(), "a fail-over has dropped a stopped guest's disk from its backups")
