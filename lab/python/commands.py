"""What a local cluster's commands say, as text for a script's report."""

from cluster import Cluster
from common import show


def detail(c: Cluster, disk: str = "d") -> str:
    view = show(c, disk)
    return f"{view['state']} on {view.get('owner')}: {view.get('detail')}"
