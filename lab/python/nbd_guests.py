"""Gives a guest its disk over NBD, directly or through a proxy."""

import contextlib
import multiprocessing
import select
import socket
import subprocess
import threading
from pathlib import Path

from cluster import Cluster
from shell_guest import Guest


def socket_of(uri: str) -> str:
    return uri.split("socket=")[1]


def nbd_node(path: str) -> str:
    return f"driver=nbd,node-name=d,server.type=unix,server.path={path},export=d"


def nbd_disk(path: str) -> str:
    """QEMU's options for the disk `d`, for which it waits through a restart of the daemon."""
    device = "virtio-blk-pci,drive=d,write-cache=off"
    return f"-blockdev {nbd_node(path)},reconnect-delay=3600 -device {device}"


def qemu_can_open(c: Cluster, name: str, path: str) -> bool:
    """Whether a new QEMU may open the disk `d` for writing."""
    with Guest(c, name, "") as qemu:
        server = {"type": "unix", "path": path}
        node = {"driver": "nbd", "node-name": "d", "export": "d", "server": server}
        return "error" not in qemu.qmp("blockdev-add", **node)


class ForkingProxy:
    """Passes each connection on in a process of its own, or hangs up unless it `is_open`."""

    def __init__(self, path: Path, target: str) -> None:
        self.path, self.target, self.is_open = str(path), target, True
        self.listener = socket.create_server(self.path, family=socket.AF_UNIX)
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        context = multiprocessing.get_context("fork")
        while True:
            with self.listener.accept()[0] as near:
                if self.is_open:
                    context.Process(target=self._copy, args=(near,), daemon=True).start()

    def _copy(self, near: socket.socket) -> None:
        with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as far:
            far.connect(self.target)
            while True:
                for source in select.select([near, far], [], [])[0]:
                    if not (data := source.recv(1 << 20)):
                        return
                    (far if source is near else near).sendall(data)


def tool_can_read(uri: str, seconds: float) -> bool:
    """Whether a read by another process is answered in that time."""
    argv = ["qemu-io", "-r", "-f", "raw", "-c", "read -q 0 4k", uri]
    try:
        subprocess.run(argv, check=True, timeout=seconds)
    except subprocess.TimeoutExpired:
        return False
    return True
