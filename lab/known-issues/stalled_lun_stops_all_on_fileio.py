"""LIO serves two LUNs with `fileio`, and one's drive stalls under a read. A read of the other LUN
then waits too, until its session is given up after 4 s. The control is the same on `iblock`.

Cause: a host's LUNs share its sessions, and `fileio` runs a session's commands one at a time. See
journal/shared-iscsi-sessions.md.

Remedy: give such a target's LUNs sessions of their own.
"""
# needs: seconds=300 cores=1 gib=1

import os
import threading
import time

from cluster import Cluster
from common import K, M, attach, connect, finish, read, say, within
from luns import lio

ZEROS = (0, bytes(4 * K))


def neighbours_wait(backstore: str) -> float:
    os.environ["LIO_BACKSTORE"] = backstore
    with (
        Cluster(hosts=2, flash_size="32M", polling="never") as c,
        lio(c.dir / "lio", 2, 129 * M) as (luns, drive),
    ):
        guests = []
        for disk, lun in zip(["stalled", "neighbour"], luns):
            c.run("disk", "add", disk, *lun, "--size", "64M", timeout=120)
            guests.append(connect(attach(c, "h1", disk=disk)))
            assert read(guests[-1], 0) == ZEROS
        stalled, neighbour = guests
        drive.set("hang")
        stuck = threading.Thread(target=read, args=(stalled, 24 * M), daemon=True)
        stuck.start()
        time.sleep(0.5)
        began = time.monotonic()
        within(20, read, neighbour, 24 * M)
        seconds = time.monotonic() - began
        say(f"on {backstore}, the neighbour's read took {seconds:.2f} s")
        assert stuck.is_alive(), "the drive did not stall"
        drive.set("ok")
        assert within(60, read, neighbour, 40 * M) == ZEROS, "the end of the stall did not help"
        return seconds


assert neighbours_wait("iblock") < 1, "the control failed"
seconds = neighbours_wait("fileio")
finish(seconds > 2, f"one stalled LUN held up another's read for {seconds:.0f} s")
