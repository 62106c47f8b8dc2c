"""What a local cluster's commands say, as text for a script's report."""

from cluster import Cluster
from common import show


def detail(c: Cluster, disk: str = "d") -> str:
    view = show(c, disk)
    return f"{view['state']} on {view.get('owner')}: {view.get('detail')}"


def add_lun(c: Cluster, uri: str, size: str, *flags: str) -> None:
    """Adds a LUN of tgt as the disk `d`."""
    flags = (*flags, "--allow-preempt-without-abort")
    c.run("disk", "add", "d", "--volume", uri, "--size", size, *flags, timeout=60)
