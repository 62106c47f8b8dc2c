"""The array refuses to write the end of a disk's journal, where its stamps are. A guest writes
through. Well over `stamp_interval` later, the owner restarts and the volume goes back in time. The
guest reads the older data with no error. If stamps are taken, the disk stops.

Cause: guests go on while stamps are refused, and the volume then has the same stamp before and
after their writes. See journal/bugs/rolled-back-volume-opens-again.md.

Remedy: free no record and answer no write-through that a stamp does not cover. Guests would then
stop.
"""
# needs: cores=1 gib=1

import os
import time

from arrays import Tgt, WornFile, sparse
from cluster import Cluster
from common import K, M, attach, brief, connect, finish, read, say, within, write
from etcd_tools import start_anyway


class WornJournalEnd(WornFile):
    BAD_BYTES = 64 * K


def reads_older_data(are_stamps_refused):
    with (
        Cluster(hosts=3, flash_size="64M") as c,
        open(sparse(c.dir / "lun", 100 * M), "r+b", buffering=0) as medium,
        WornJournalEnd(c.dir / "lun") as lun,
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
            "--policy",
            "write-through",
            timeout=60,
        )
        uri = attach(c, "h1")
        guest = connect(uri)
        assert write(guest, 0, b"A") == 0
        c.run("disk", "drain", "d")
        time.sleep(2)
        snapshot = medium.read()
        if are_stamps_refused:
            lun.set("badwrite", snapshot.rindex(b"TNDMFNC") - 64 * K)
        assert within(60, write, guest, 0, b"B") == 0
        time.sleep(25)
        c.kill("h1")
        san.stop()
        os.pwrite(medium.fileno(), snapshot, 0)
        lun.set("ok")
        san.start()
        start_anyway(c, "h1")
        answer = within(20, lambda: read(connect(uri), 0))
        say("the guest reads", answer and answer[1][:1], brief(c))
        return answer == (0, b"A" * 4 * K)


assert not reads_older_data(False), "the control failed"
finish(reads_older_data(True), "a volume went back unnoticed while its stamps were refused")
