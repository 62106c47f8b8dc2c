"""etcd and every ledger have lost a disk, the target has lost its reservation, and an acknowledged
write is in the LUN's journal. The disk is laid out as 0.2.0 did, at a size that is not round. The
operator adds the LUN at a far larger size, without `--recover`. That makes a new disk, and its
guest reads old data. In the control 0.3.0 has laid it out, and it is refused.

Cause: 0.2.0 ended a journal 64 MiB past its disk, in any sector. `disk add` reads all sectors only
near the given size and the LUN's end (`search_for_marks` in crates/array/src/iscsi/probe.rs).

Remedy: Reading every LUN whole, and refusing to attach such a disk, were tried and cost too much
(journal/bugs/add-misses-journal-after-small-resize.md).
"""
# needs: cores=1 gib=1

import os

from cluster import Cluster
from common import M, attach, connect, finish, read, say, tgt, write
from etcd_tools import cli, empty_etcd
from fences import copy_of_a_fence

SIZE = 16 * M + 68 * 1024


def reads(as_before):
    c = Cluster(hosts=2, flash_size="64M", set="hold=1h")
    present = c.binary
    c.binary = c.launches = os.environ["PREVIOUS_TANDEM"]
    with c:
        lun = c.dir / "lun"
        lun.touch()
        os.truncate(lun, 600 * M)
        if as_before:  # a disk keeps the place of a copy that it finds
            with open(lun, "r+b") as file:
                file.seek(SIZE + 64 * M)
                file.write(copy_of_a_fence(epoch=7))

        def add(uri, size, *more):
            return cli(
                c,
                "disk",
                "add",
                "d",
                "--volume",
                uri + "1",
                "--allow-preempt-without-abort",
                "--size",
                size,
                *more,
            )

        with tgt(lun) as uri:
            assert add(uri, str(SIZE), "--accept-loss")[0] == 0
            guest = connect(attach(c, "h1"))
            assert write(guest, 0, b"A") == 0
            c.run("disk", "drain", "d")
            c.pause("h2")
            assert write(guest, 0, b"B") == 0
            c.kill("h1", "h2")  # its mirror is late, so it commits in the journal
        for host in c.hosts:
            c.flash(host).unlink()
        c.binary, c.launches = present, None
        empty_etcd(c)
        c.start("h1")
        c.start("h2")
        with tgt(lun) as uri:  # a new tgtd has no reservations
            code, text = add(uri, "400M")
            say(f"laid out as by 0.2.0: {as_before}; `disk add --size 400M` exits {code}")
            return text if code else read(connect(attach(c, "h1")), 0)[1][:1]


assert "no journal at this --size" in reads(False), "the control"
finish(reads(True) == b"A", "`disk add` took a LUN without the acknowledged write in its journal")
