"""Steps that list, unplug and reconfigure the drives of a local cluster's host."""

import json
import os
import re
import signal
import struct
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from cluster import Cluster
from common import K

MISSING_NODE = "/dev/tandem-no-such-drive"


def drives(c: Cluster, host: str) -> list[dict[str, Any]]:
    return list(c.run("host", "drive", "list", host)["drives"])


def states(c: Cluster, host: str) -> list[str]:
    return [it["state"] for it in drives(c, host)]


def states_by_name(c: Cluster, host: str) -> dict[str, str]:
    return {os.path.basename(it["path"] or it["id"]): it["state"] for it in drives(c, host)}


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


def list_in_config(c: Cluster, host: str, paths: Iterable[Path]) -> None:
    file, listed = c.dir / "tandem.toml", json.dumps([str(it) for it in paths])
    flash = re.compile(rf'(\[hosts\.{host}\].*?\nflash = )(\[.*?\]|"[^"]*")', re.S)
    text, count = flash.subn(lambda found: found[1] + listed, file.read_text(), 1)
    assert count
    file.write_text(text)


def unplug(path: Path) -> None:
    """Makes the path a link to a missing device node, as for a drive that has yet to be probed."""
    os.rename(path, f"{path}.away")
    os.symlink(MISSING_NODE, path)


def plug(path: Path) -> None:
    os.rename(f"{path}.away", path)


def geometry(path: Path) -> tuple[int, int]:
    """Where a drive's segments end, which is where its ledger begins, and their size."""
    with open(path, "rb") as file:
        segments, _, _, _, segment_bytes = struct.unpack_from("<IQQQQ", file.read(512), 12)
    return 64 * K + segments * segment_bytes, segment_bytes
