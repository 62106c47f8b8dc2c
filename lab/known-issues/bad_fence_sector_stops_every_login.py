"""The one sector of a LUN that has the copy of the fence goes bad. The disk's owner restarts, and
the disk is not served again, although all of its data can be read. A bad sector elsewhere in the
spare space does no harm.

Cause: that copy has no spare, and without it a host cannot tell that it is not a stale owner.

Remedy: keep the copy in two places.
"""
# needs: cores=1 gib=1

from arrays import Tgt, sparse, start_anyway
from cluster import Cluster
from common import FaultyFile, K, M, attach, brief, connect, finish, read, say, wait, within, write


def is_served(distance):
    with (
        Cluster(hosts=3, flash_size="64M") as c,
        open(sparse(c.dir / "lun", 100 * M), "rb") as medium,
        FaultyFile(c.dir / "lun") as lun,
        Tgt(lun.path) as san,
    ):
        c.run(
            "disk",
            "add",
            "d",
            "--volume",
            san.uri(),
            "--size",
            "16M",
            "--allow-preempt-without-abort",
            timeout=60,
        )
        uri = attach(c, "h1")
        assert write(connect(uri), 0, b"A") == 0
        c.kill("h1")
        lun.set("badread", medium.read().rindex(b"TNDMFNC") + distance)
        start_anyway(c, "h1")
        answer = within(40, lambda: read(wait(40, lambda: connect(uri)), 0))
        say(brief(c))
        return answer == (0, b"A" * 4 * K)


assert is_served(distance=2 * M + 64 * K), "the control failed"
finish(
    not is_served(distance=0),
    "one bad sector, with the copy of the fence, keeps a disk from being served",
)
