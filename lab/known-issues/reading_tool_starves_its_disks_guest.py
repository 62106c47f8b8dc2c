"""While tools read three disks of a host, one large read of a guest is never admitted, and its later writes wait behind it.

`nbdcopy`, with its default queue, reads cold disks beside their guests, as docs/front-ends.md allows. The array is the
bottleneck, so the tools' waiting reads fill the host's 128 MiB for requests. A guest on NBD then sends one read of
1 MiB, and after it a write of 4 KiB. Neither is answered until the copies are stopped, while later and smaller
reads of the same disk are. Nothing has failed, and all settings of Tandem are the defaults. In the
control only the guest's disk is copied, and both requests are answered.

It breaks "every request is answered ... an overloaded host only makes guests wait" in that the wait has no bound,
"a small write to a cold block does not wait for the array" (D9 in lab/audit/PROMISES.md), and the reserve that
docs/front-ends.md gives each disk whatever its neighbours hold. docs/promises.md lists no such wait.

Cause: Budget::admit (crates/frontend/src/budget.rs) has no queue. A request that does not fit is tried again later,
and any smaller request of another connection takes the room first. The disk's reserve is no help, since the tool's
connections hold it. nbd::Server::begin_request reads nothing behind a request that has no permit.

Remedy: admit a disk's requests of one class in the order in which they asked, so that room is kept for the oldest.
Or give each connection a reserve of one request.
"""
# needs: seconds=150 cores=2 gib=2

import subprocess
import threading
import time

from cluster import Cluster
from common import K, M, connect, finish, read, say, wait, within, write

PATIENCE = 40


def waits(copied_disks):
    """How long the guest's small write took, or None if it had no answer."""
    with Cluster(hosts=3, flash_size="128M", array_iops=1000, polling="never") as c:
        uris = []
        for number in range(3):
            c.run("disk", "create", f"d{number}", "--size", "64G")
            uris.append(c.run("disk", "attach", f"d{number}", "--host", "h1")["nbd"])
        guest = connect(uris[0])
        assert write(guest, 0, b"G") == 0 and read(guest, 32 << 30, M)[0] == 0
        tools = [
            subprocess.Popen(["nbdcopy", "--no-extents", "--sparse=0", "--threads=4", uri, "null:"])
            for uri in uris[:copied_disks]
        ]
        try:
            time.sleep(4)
            assert within(5, write, guest, 0, b"G") == 0, (
                "the guest is slow even without a large read"
            )
            threading.Thread(target=read, args=(guest, 33 << 30, M), daemon=True).start()
            time.sleep(0.2)
            began, answers, small_reads = time.time(), [], 0
            threading.Thread(
                target=lambda: answers.append(write(guest, 4 * K, b"G")), daemon=True
            ).start()
            later = connect(uris[0])
            while not answers and time.time() < began + PATIENCE:
                small_reads += read(later, (40 << 30) + small_reads * M, 64 * K)[0] == 0
            took = time.time() - began if answers else None
            assert all(tool.poll() is None for tool in tools), "a copy has ended"
            say(
                f"{copied_disks} copied: the write",
                f"took {took:.1f} s" if took else f"has had no answer in {PATIENCE} s",
                f"({small_reads} later reads of 64 KiB were answered)",
            )
        finally:
            for tool in tools:
                tool.kill()
                tool.wait()
        assert wait(30, lambda: answers) == [0], "the write is not answered even after the copies"
        return took


assert waits(1), "the control failed"
finish(
    not waits(3),
    f"a guest's small write waited over {PATIENCE} s behind a read that tools' reads kept overtaking",
)
