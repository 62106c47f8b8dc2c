"""Under a limit of two writes a second, a small write that follows one of a MiB waits for about 15
s. After another small write, it takes under a second.

Cause: the limiter admits a whole request at once, and later ones wait until its debt is paid. See
journal/limits.md.

Remedy: admit a large write record by record.
"""
# needs: cores=1 gib=1

import time

from cluster import Cluster
from common import K, M, finish, say, within, write
from etcd_tools import new_disk


def wait_after(c, disk, size):
    guest = new_disk(c, disk, "h1")
    c.run("disk", "set", disk, "--write-limit", 2)
    time.sleep(1)
    within(0.5, write, guest, M, b"A", size)
    began = time.time()
    assert write(guest, 0, b"B") == 0
    say(f"after {size} bytes, a small write took {time.time() - began:.1f} s")
    return time.time() - began


with Cluster(hosts=3, flash_size="64M") as c:
    assert wait_after(c, "control", 4 * K) < 4, "the control failed"
    took = wait_after(c, "case", M)
finish(took > 8, "a small write waited until a large one was paid for")
