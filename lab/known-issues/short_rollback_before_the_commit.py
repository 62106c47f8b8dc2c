"""Every host has been upgraded from 0.3.0, but the upgrade is not committed. The array restarts
without its last write-through, and the guest reads the older data with no error. After the commit,
the disk stops.

Cause: only format 2 raises a counter on the volume before it answers a write-through.

Remedy: commit the upgrade. 0.3.0 must be able to read the journal until then.
"""
# needs: cores=1 gib=1

import os
import time

from cluster import Cluster
from common import K, brief, finish, read, say, within, write
from etcd_tools import new_disk, on_volume, stop_cleanly


def reads_older_data(is_committed):
    c = Cluster(hosts=3, flash_size="64M", set="stamp_interval=1h")
    c.launches = os.environ["PREVIOUS_TANDEM"]
    with c:
        c.launches = None
        for host in c.hosts:
            stop_cleanly(c, host)
            c.start(host)
        if is_committed:
            c.run("upgrade", "commit")
        guest = new_disk(c, "d", "h1", "--policy", "write-through", size="1M")
        assert write(guest, 0, b"A") == 0
        c.run("disk", "drain", "d")
        time.sleep(2)
        snapshot = c.raw("d").read_bytes()
        assert write(guest, 0, b"B") == 0 and on_volume(c, "d") == b"B"
        c.kill("array")
        c.raw("d").write_bytes(snapshot)
        c.start("array")
        time.sleep(5)
        answer = within(20, read, guest, 0)
        say("the guest reads", answer and answer[1][:1], brief(c))
        return answer == (0, b"A" * 4 * K)


assert not reads_older_data(True), "the control failed"
finish(
    reads_older_data(False), "before the commit, a short roll-back lost a write-through unnoticed"
)
