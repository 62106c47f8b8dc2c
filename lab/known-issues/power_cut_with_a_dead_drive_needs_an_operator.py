"""All hosts lose power just after a write, and one of the owner's two drives does not come back.
Every host is up, but the disk waits for an operator. If both drives return, it opens by itself.

Breaks: F34, by which a failed drive needs no operator.

Cause: the missing drive may have had records that no other host has seen. See
journal/several-drives.md.
"""
# needs: cores=1 gib=1

import time

from cluster import Cluster
from common import brief, fill, finish, say, show, wait
from etcd_tools import new_disk, start_anyway
from host_drives import all_work, drive_paths, unplug


def opens(does_drive_die):
    with Cluster(hosts=3, drives=2, flash_size="64M") as c:
        assert wait(20, lambda: all_work(c, "h1", 2))
        fill(new_disk(c, "d", "h1"), 4, b"A")
        c.kill(*c.hosts)
        if does_drive_die:
            unplug(drive_paths(c, "h1", 2)[1])
        for host in c.hosts:
            start_anyway(c, host)
        is_open = wait(
            75, lambda: time.sleep(1) or show(c)["state"] in ("write-back", "write-through")
        )
        say(brief(c))
        assert is_open or show(c)["state"] == "waiting"
        return is_open


assert opens(False), "the control failed"
finish(not opens(True), "after a power cut in which one drive died, a disk waits for an operator")
