"""Migrating a guest that was forced out of its disk, without libvirt."""

from cluster import Cluster
from common import M, log, wait
from shell_guest import Guest, vhost


def migrates_and_writes(c: Cluster, old: Guest, host: str) -> bool:
    """Whether the guest arrives at that host, with no `--from`, and can write to disk `d`."""
    address = c.run("disk", "migrate", "d", "--to", host)["vhost_user"]
    try:
        moved = Guest(c, "moved", vhost(address) + " -incoming defer")
    except (AssertionError, OSError, ValueError):
        assert "a guest that was forced out may still run" in log(c, host)
        return False
    with moved:
        uri = f"unix:{moved.dir}/m"
        moved.qmp("migrate-incoming", uri=uri)
        old.qmp("migrate-set-parameters", **{"max-bandwidth": 1024 * M, "downtime-limit": 5000})
        old.qmp("migrate", uri=uri)
        assert wait(60, lambda: moved.qmp("query-status")["running"])
        return bool(moved.disk_works())
