"""A forced detach breaks a disk's checkpoint. `status` reports that only once the disk is attached
again.

Cause: only a disk's owner reports on its checkpoint.

Remedy: report it from the entry too.
"""
# needs: cores=1 gib=1

import time

from cluster import Cluster
from common import attach, finish, wait, write
from etcd_tools import new_disk


def is_reported(c):
    return any("checkpoint" in it["code"] for it in c.run("status")["problems"])


with Cluster(hosts=3, flash_size="64M") as c:
    assert write(new_disk(c, "d", "h1"), 0, b"A") == 0
    c.run("disk", "checkpoint", "d", "--job", "monday")
    c.run("disk", "detach", "d", "--force")
    time.sleep(10)
    while_detached = is_reported(c)
    attach(c, "h1")
    assert wait(30, lambda: is_reported(c)), "the control failed"
finish(not while_detached, "`status` does not report a detached disk's broken checkpoint")
