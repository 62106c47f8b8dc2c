"""A disk grows, and etcd, every ledger and the LUN's reservation then forget that. A sector of the
LUN's spare space cannot be read. Each `tandem recover` leaves the disk stopped, although it is told
the right size. In the control that sector has been mended.

Cause: the search for a larger disk's superblock gives up at any error. See
journal/bugs/slow-sector-stops-recovery.md.

Remedy: pass over a sector that fails, if its neighbours show that no superblock is there.
"""
# needs: cores=1 gib=1

from arrays import Tgt, sparse
from cluster import Cluster
from commands import add_lun
from common import FaultyFile, K, M, attach, connect, finish, say, write
from etcd_tools import cli, empty_etcd, start_anyway


def recovers(c):
    code, said = cli(c, "recover", "--yes", "--accept-loss", "d", "--size", "d=80M")
    say(code, said)
    return code == 0


with (
    Cluster(hosts=2, flash_size="64M") as c,
    FaultyFile(sparse(c.dir / "lun", 200 * M)) as lun,
    Tgt(lun.path) as san,
):
    add_lun(c, san.uri(), "8M")
    assert write(connect(attach(c, "h1")), 0, b"A") == 0
    c.run("disk", "drain", "d")
    old_flash = {host: c.flash(host).read_bytes() for host in c.hosts}
    c.run("disk", "resize", "d", "--size", "80M", timeout=60)
    assert write(connect(attach(c, "h1")), 79 * M, b"B") == 0
    c.run("disk", "drain", "d")
    c.kill(*c.hosts)
    san.restart()
    empty_etcd(c)
    for host, flash in old_flash.items():
        c.flash(host).write_bytes(flash)
        start_anyway(c, host)
    lun.set("badread", 170 * M + 300 * K)
    is_stopped = not any(recovers(c) for _ in range(3))
    lun.set("ok")
    assert any(recovers(c) for _ in range(3)), "the control failed"
finish(is_stopped, "a bad sector that no disk uses kept three recoveries from opening a disk")
