"""A TCP proxy holds the writes of an owner that runs 0.3.0, while the disk is taken over and
overwritten. The LUN is then mapped anew on tgt, and they land on the newer data.

Cause: That drops the LUN's reservation, and keeps its sessions. The writes have left their host, so
it cannot discard them. No taker can end a session of 0.3.0, and `status` says `stale-sessions`.

Remedy: None is known. See journal/bugs/closed-socket-delivers-stale-writes.md.
"""
# needs: cores=1 gib=1

import os
import time

from arrays import Tgt, Valve, cli, sparse
from cluster import Cluster
from common import K, M, attach, connect, finish, read, wait, write

BLOCKS = range(0, 16 * M, 256 * K)
c = Cluster(hosts=3, flash_size="64M")
c.launches = os.environ["PREVIOUS_TANDEM"]
with c, Tgt(lun := sparse(c.dir / "lun", 100 * M)) as san:
    c.launches = None
    for host in "h2", "h3":
        c.kill(host)
        c.start(host)
    proxy, on_lun = Valve(san.portal), lambda: lun.read_bytes()[: BLOCKS.stop : BLOCKS.step]
    c.run(
        "disk",
        "add",
        "d",
        "--volume",
        san.uri(proxy.portal),
        "--portal",
        san.portal,
        "--size",
        "32M",
        "--allow-preempt-without-abort",
        timeout=60,
    )
    old = connect(attach(c, "h1"))
    for _ in range(10):  # Destage widens its window.
        assert all(write(old, at, b"x") == 0 for at in BLOCKS)
        c.run("disk", "drain", "d")
    assert all(write(old, at, b"o") == 0 for at in BLOCKS) and read(old, 20 * M)[0] == 0
    proxy.shut()
    cli(c, "disk", "drain", "d", timeout=1)
    c.kill("h1")
    new = connect(attach(c, "h2", "--force", timeout=60))
    assert all(write(new, at, b"N") == 0 for at in BLOCKS)
    c.run("disk", "drain", "d")
    time.sleep(12)
    assert set(on_lun()) == set(b"N")
    unit = ["--mode", "logicalunit", "--tid", 1, "--lun", 1, "--op"]
    assert wait(10, lambda: san.adm(*unit, "delete")) and san.adm(
        *unit, "new", "--backing-store", lun
    )
    proxy.open()
    has_landed = wait(10, lambda: b"o" in on_lun())
finish(has_landed, "a replaced owner's writes landed on newer data")
