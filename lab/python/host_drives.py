"""Steps that list and unplug the drives of a local cluster's host."""

import os
import signal
from pathlib import Path
from typing import Any

from cluster import Cluster

MISSING_NODE = "/dev/tandem-no-such-drive"


def drives(c: Cluster, host: str) -> list[dict[str, Any]]:
    return list(c.run("host", "drive", "list", host)["drives"])


def states(c: Cluster, host: str) -> list[str]:
    return [it["state"] for it in drives(c, host)]


def all_work(c: Cluster, host: str, count: int) -> bool:
    return states(c, host) == ["working"] * count


def drive_paths(c: Cluster, host: str, count: int) -> list[Path]:
    return [c.flash(host)] + [c.dir / "flash" / f"{host}-{n}.flash" for n in range(2, count + 1)]


def stop(c: Cluster, *hosts: str) -> None:
    """A clean shutdown."""
    for host in hosts:
        c._signal(host, signal.SIGTERM)
    for host in hosts:
        assert not c.alive(host, wait=30)


def unplug(path: Path) -> None:
    """Makes the path a link to a missing device node, as for a drive that has yet to be probed."""
    os.rename(path, f"{path}.away")
    os.symlink(MISSING_NODE, path)
