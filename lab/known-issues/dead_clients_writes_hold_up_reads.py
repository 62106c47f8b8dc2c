"""A client dies while a write limit holds eight of its large writes. Another client's read of
another block waits until all of those are paid for. If the writer stays connected, the read is
answered at once.

Cause: once a connection has gone with writes in flight, all of its disk's reads wait for them. See
journal/bugs/dead-guests-write-lands-late.md.

Remedy: drop a dead client's writes that the limit has not yet admitted.
"""
# needs: cores=1 gib=1

import time

from cluster import Cluster
from common import M, attach, connect, finish, read, within, write
from etcd_tools import new_disk


def is_read_answered(c, disk, does_writer_die):
    writer = new_disk(c, disk, "h1")
    reader = connect(attach(c, "h1", disk=disk))
    c.run("disk", "set", disk, "--write-limit", 1)
    time.sleep(1)
    for n in range(8):
        within(0.2, write, writer, n * M, b"A", M)
    if does_writer_die:
        writer.close()
    time.sleep(1)
    return within(20, read, reader, 12 * M) is not None


with Cluster(hosts=3, flash_size="64M") as c:
    assert is_read_answered(c, "control", False), "the control failed"
    is_answered = is_read_answered(c, "case", True)
finish(not is_answered, "a read waited for a dead client's writes behind a limit")
