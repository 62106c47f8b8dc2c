"""What a local cluster's commands say, as text for a script's report."""

from cluster import Cluster, CommandError
from common import show


def attempt(c: Cluster, *words: object, timeout: float = 15) -> str | None:
    """None if the command succeeds, and otherwise what it said."""
    try:
        c.run(*words, timeout=timeout)
    except CommandError as error:
        return str(error)
    return None


def detail(c: Cluster, disk: str = "d") -> str:
    view = show(c, disk)
    return f"{view['state']} on {view.get('owner')}: {view.get('detail')}"
