"""Block devices with volatile caches, which can hang, fail and lose power."""

import contextlib
import errno
import os
import random
import select
import struct
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Self

from cluster import Cluster
from common import FaultyFile, M, wait
from host_drives import MISSING_NODE, all_work, drive_paths, stop


class BlockDevice(FaultyFile):
    """Turns the file at `path` into a link to a loop device with the same contents.

    Its writes stay in a cache until it is flushed. set() takes 'ok', 'eio', 'hang' (until it is set
    again), or 'off', which fails all requests and keeps only some sectors of the cache.
    """

    MODES = ["ok", "eio", "hang", "off"]

    def __init__(self, path: Path, sector_bytes: int = 512) -> None:
        super().__init__(f"{path}.medium")
        self.link, self.sector_bytes = Path(path), sector_bytes

    def __enter__(self) -> Self:
        self.link.rename(self.path)
        super().__enter__()
        self.node = subprocess.check_output(
            [
                "losetup",
                "--find",
                "--show",
                "--direct-io=on",
                f"--sector-size={self.sector_bytes}",
                self.path,
            ],
            text=True,
        ).strip()
        self.plug()
        return self

    def __exit__(self, *_: object) -> None:
        self.set("eio")
        subprocess.run(["losetup", "--detach", self.node])
        super().__exit__()

    def plug(self, node: str | None = None) -> None:
        os.symlink(node or self.node, f"{self.link}.new")
        os.rename(f"{self.link}.new", self.link)

    def unplug(self) -> None:
        self.plug(MISSING_NODE)

    def serve(self, dev: int, back: int) -> None:
        held: list[bytes] = []
        undo: dict[int, bytes] = {}  # what the medium has in each sector that is only in the cache

        def handle(req: bytes) -> None:
            _, op, unique = struct.unpack_from("IIQ", req)
            mode, err, out = self.MODES[self.ctl[0]], 0, b""
            if op in (2, 36, 42):
                return
            if op in (15, 16, 20):
                if mode == "hang":
                    return held.append(req)
                _, off, size = struct.unpack_from("QQI", req + bytes(8) if op == 20 else req, 40)
                if mode != "ok":
                    err = errno.EIO
                elif op == 15:
                    out = os.pread(back, size, off)
                elif op == 20:
                    undo.clear()
                else:
                    old = os.pread(back, size, off)
                    for at in range(0, size, self.sector_bytes):
                        undo.setdefault(off + at, old[at : at + self.sector_bytes])
                    out = struct.pack("II", os.pwrite(back, req[80:], off), 0)
            elif op == 26:
                out = struct.pack(
                    "IIIIHHIIHH32x",
                    7,
                    31,
                    0,
                    1 | 1 << 5 | 1 << 15 | 1 << 22,
                    1024,
                    1024,
                    M,
                    1,
                    256,
                    0,
                )
            elif op in (3, 4):
                s = os.fstat(back).st_size
                out = struct.pack("QII", 3600, 0, 0) + struct.pack(
                    "6Q10I", 1, s, s // 512, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, 4096, 0
                )
            elif op == 14:
                out = struct.pack("QII", 1, 1 | 1 << 6, 0)
            elif op == 17:
                out = bytes(80)
            elif op not in (18, 25):
                err = errno.ENOSYS
            with contextlib.suppress(OSError):
                os.write(dev, struct.pack("IiQ", 16 + len(out), -err, unique) + out)

        random.seed()
        while True:
            if select.select([dev], [], [], 0.05)[0]:
                with contextlib.suppress(FileNotFoundError):
                    handle(os.read(dev, M + 8192))
            mode = self.MODES[self.ctl[0]]
            if mode == "off" and undo:
                share = random.choice((0.05, 0.5, 1))
                for at, old in undo.items():
                    if random.random() < share:
                        os.pwrite(back, old, at)
                undo.clear()
            if held and mode != "hang":
                again, held[:] = held[:], []
                for req in again:
                    handle(req)


@contextlib.contextmanager
def block_devices(c: Cluster, host: str, count: int) -> Iterator[list[BlockDevice]]:
    """Restarts an idle host with each of its drives as a BlockDevice."""
    assert wait(20, lambda: all_work(c, host, count))
    stop(c, host)
    with contextlib.ExitStack() as stack:
        devices = [stack.enter_context(BlockDevice(path)) for path in drive_paths(c, host, count)]
        c.start(host)
        assert wait(20, lambda: all_work(c, host, count))
        yield devices


def starter(c: Cluster, host: str) -> Callable[[], subprocess.Popen[bytes]]:
    """Returns a function that starts another daemon like this one, even while this one is there."""
    proc = Path(f"/proc/{c.processes[host]['pid']}")
    argv, variables = ((proc / it).read_text().split("\0")[:-1] for it in ("cmdline", "environ"))
    env, output = (
        dict(it.split("=", 1) for it in variables),
        open(c.dir / c.processes[host]["log"], "a"),
    )
    return lambda: subprocess.Popen(
        argv, env=env, stdin=subprocess.DEVNULL, stdout=output, stderr=output
    )


def stuck_threads(pid: int) -> int:
    """How many of a process's threads wait uninterruptibly."""
    return subprocess.run(
        ["ps", "-L", "-o", "stat=", "-p", str(pid)], capture_output=True, text=True
    ).stdout.count("D")
