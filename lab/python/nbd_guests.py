"""Opens a disk over NBD, as a guest or as a tool."""

import subprocess

from cluster import Cluster
from shell_guest import Guest


def socket_of(uri: str) -> str:
    return uri.split("socket=")[1]


def nbd_node(path: str) -> str:
    return f"driver=nbd,node-name=d,server.type=unix,server.path={path},export=d"


def qemu_can_open(c: Cluster, name: str, path: str) -> bool:
    """Whether a new QEMU may open the disk `d` for writing."""
    with Guest(c, name, "") as qemu:
        server = {"type": "unix", "path": path}
        node = {"driver": "nbd", "node-name": "d", "export": "d", "server": server}
        return "error" not in qemu.qmp("blockdev-add", **node)


def tool_can_read(uri: str, seconds: float) -> bool:
    """Whether a read by another process is answered in that time."""
    argv = ["qemu-io", "-r", "-f", "raw", "-c", "read -q 0 4k", uri]
    try:
        subprocess.run(argv, check=True, timeout=seconds)
    except subprocess.TimeoutExpired:
        return False
    return True
