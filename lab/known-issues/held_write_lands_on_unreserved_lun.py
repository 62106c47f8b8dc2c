"""A TCP proxy holds a dead owner's writes, while the disk is taken over and overwritten. The LUN is
then mapped anew on tgt, although `status` says `stale-sessions`, and they land on the newer data.

Cause: That drops the LUN's reservation, and keeps its sessions. The taker cannot end the old one,
since the proxy does not answer, and the other portal has taken no login since the taker's fence.
On tgt, either portal would do.

Remedy: Wait until `stale-sessions` has gone. See journal/bugs/closed-socket-delivers-stale-writes.md.
"""
# needs: cores=1 gib=1

import contextlib
import socket
import time

from arrays import Tgt, Valve, cli, sparse
from cluster import Cluster
from common import K, M, attach, connect, finish, wait, write

BLOCKS = range(0, 16 * M, 256 * K)


class Door(Valve):
    """A portal that takes no new connection once `mark` has come. If it `holds`, it shuts then too."""

    def __init__(self, portal: str, mark: bytes, holds: bool) -> None:
        super().__init__(portal)
        self.mark, self.holds = mark, holds

    def _pump(self, a: socket.socket, b: socket.socket, is_inward: bool) -> None:
        with contextlib.suppress(OSError):
            while data := a.recv(1 << 18):
                if is_inward and self.mark in data and not self.refusing:
                    self.refusing = True
                    if self.holds:
                        self.shut()
                if is_inward:
                    self.flowing.wait()
                b.sendall(data)
        self.flowing.wait()
        time.sleep(0.2 * self.holds)
        with contextlib.suppress(OSError):
            b.shutdown(socket.SHUT_RDWR)


with Cluster(hosts=3, flash_size="64M") as c, Tgt(lun := sparse(c.dir / "lun", 100 * M)) as san:
    # Each write follows a look at the reservation, so that must get through.
    proxy = Door(san.portal, b"o" * 512, holds=True)
    door = Door(san.portal, b"TNDMFNC1", holds=False)

    def on_lun() -> bytes:
        return bytes(lun.read_bytes()[: BLOCKS.stop : BLOCKS.step])

    c.run(
        "disk",
        "add",
        "d",
        "--volume",
        san.uri(proxy.portal),
        "--portal",
        door.portal,
        "--size",
        "32M",
        "--allow-preempt-without-abort",
        timeout=60,
    )
    door.drop(refuse=True)
    old = connect(attach(c, "h1"))
    for _ in range(10):  # Destage widens its window.
        assert all(write(old, at, b"x") == 0 for at in BLOCKS)
        c.run("disk", "drain", "d")
    assert all(write(old, at, b"o") == 0 for at in BLOCKS)
    cli(c, "disk", "drain", "d", timeout=1)
    assert proxy.refusing
    c.kill("h1")
    door.open()
    new = connect(attach(c, "h2", "--force", timeout=60))
    assert all(write(new, at, b"N") == 0 for at in BLOCKS)
    c.run("disk", "drain", "d")
    assert set(on_lun()) == set(b"N")
    assert wait(30, lambda: "stale-sessions" in cli(c, "status", "--json")[1])
    unit = ["--mode", "logicalunit", "--tid", 1, "--lun", 1, "--op"]
    assert wait(10, lambda: san.adm(*unit, "delete")) and san.adm(
        *unit, "new", "--backing-store", lun
    )
    proxy.flowing.set()
    has_landed = wait(10, lambda: b"o" in on_lun())
finish(has_landed, "a replaced owner's writes landed on newer data")
