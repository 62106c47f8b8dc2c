"""A limit is lifted while no request waits for it, and a new one is set later. The disk's first
write under the new limit waits until the old limit's debt has been paid, here for about 20 s,
although writes went at full speed in between.

Promise: docs/changing-a-disk.md, Limits: "A new limit, a restart and a move to another host each
begin with a full burst."

Cause: only `Limiter::fill` (crates/protocol/src/rate_limits.rs) forgets a bucket's tokens, and
`Disk::admit` (disk/limits.rs) passes the limiter by while a disk has no limit.

Remedy: fill a bucket whenever its rate changes.
"""
# needs: cores=1 gib=2

import time

from cluster import Cluster
from common import K, M, attach, connect, finish, say, within, write


def first_write_after(c, disk, size):
    c.run("disk", "create", disk, "--size", "64M")
    n = connect(attach(c, "h1", disk=disk))

    def limit(rate):
        c.run("disk", "set", disk, "--write-limit", rate)
        time.sleep(1)

    limit(10)
    assert write(n, 0, b"a", size) == 0
    limit(0)
    assert within(10, write, n, 0, b"b") == 0
    limit(40)
    began = time.time()
    assert write(n, 0, b"c") == 0
    say(
        f"after a write of {size} bytes under the old limit, the first under the new one took {time.time() - began:.1f} s"
    )
    return time.time() - began


with Cluster(hosts=3, flash_size="256M") as c:
    assert first_write_after(c, "control", 4 * K) < 5
    took = first_write_after(c, "case", 32 * M)
finish(took > 10, "a new limit began with the debt of one that had been lifted")
