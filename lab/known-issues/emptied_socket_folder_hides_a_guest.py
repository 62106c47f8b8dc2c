"""A disk is taken by force from h1, whose guest still runs. h1's daemon and relay are restarted
with an empty socket folder. The old guest can now migrate with no `--from`, and its writes are
acknowledged. If the folder is kept, its QEMU is refused.

Cause: a host's only record of the QEMU that had a disk is in its socket folder.

Remedy: keep that record in the state directory too.
"""
# needs: cores=1 gib=1

import os
import shutil
import signal
from pathlib import Path

from cluster import Cluster
from common import attach, connect, finish, write
from shell_guest import Guest, vhost
from stale_guests import migrates_and_writes
from vmm import relays


def is_let_back(is_emptied):
    with Cluster(hosts=3, flash_size="64M") as c:
        c.run("disk", "create", "d", "--size", "64M")
        address = c.run("disk", "attach", "d", "--host", "h1")["vhost_user"]
        with Guest(c, "old", vhost(address)) as old:
            old.booted()
            assert old.disk_works()
            assert write(connect(attach(c, "h2", "--force")), 0, b"R") == 0 and not old.disk_works()
            pids = relays(c, "h1")
            c.kill("h1")
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
            if is_emptied:
                shutil.rmtree(Path(address).parent)
            c.start("h1")
            return migrates_and_writes(c, old, "h3")


assert not is_let_back(False), "the control failed"
finish(
    is_let_back(True),
    "a guest that was forced out took its disk back, after its host's socket folder was emptied",
)
