"""A disk on a LUN with room to spare has grown, and its ledgers know that. etcd is lost and recovered.
An attach fences the LUN, whose pool is full, and etcd is lost again before the disk has opened. That
recovery leaves the disk stopped until it is given `--size`. The control is the first recovery.

Cause: a recovery skips epochs as a resize does, and the next cannot tell their fences apart. See
journal/bugs/recovery-misses-resized-journal.md.

Remedy: have the ledgers record which skips of epochs were a recovery's.
"""
# needs: cores=1 gib=1

from arrays import Tgt, WornFile, sparse
from cluster import Cluster
from commands import add_lun
from common import K, M, attach, connect, finish, read, say, write
from etcd_tools import cli, empty_etcd, start_anyway


def recover(c: Cluster, *flags: str) -> tuple[int, str]:
    code, said = cli(c, "recover", "--yes", *flags)
    say(code, said)
    return code, said


with (
    Cluster(hosts=2, flash_size="64M", polling="never") as c,
    WornFile(sparse(c.dir / "lun", 300 * M)) as lun,
    Tgt(lun.path) as san,
):
    add_lun(c, san.uri(), "8M")
    assert write(connect(attach(c, "h1")), 0, b"A") == 0
    c.run("disk", "resize", "d", "--size", "80M", timeout=60)
    c.run("disk", "detach", "d", "--force")
    empty_etcd(c)
    assert recover(c)[0] == 0, "the control failed"
    lun.set("full")
    assert "medium error" in cli(c, "disk", "attach", "d", "--host", "h1", timeout=5)[1]
    c.kill("h1", "h2")
    lun.set("ok")
    empty_etcd(c)
    for host in c.hosts:
        start_anyway(c, host)
    code, said = recover(c)
    is_asked = code != 0 and "--size" in said
    assert not code or recover(c, "--size", "d=80M")[0] == 0
    assert read(connect(attach(c, "h1")), 0) == (0, b"A" * 4 * K)
finish(is_asked, "a recovery asked for the size of a disk whose ledgers and superblock all had it")
