"""On a host with four shards, a tool asks for 32 MiB and reads no answer. Its disk's other large reads wait until it closes.

That answer is the shard's whole share of memory, and more than the disk's reserve (crates/frontend/src/budget.rs).
"""
# needs: cores=1 gib=2

import struct
import threading
import time

from cluster import Cluster
from common import K, M, connect, finish, read, wait
from nbd import Connection


class Stopped(Connection):
    def __init__(self, uri: str) -> None:
        super().__init__(uri)
        self._socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 0, 0, 0, 32 * M))

    def _collect_replies(self) -> None:
        pass


with Cluster(hosts=2, flash_size="256M", polling="never", set="shards=4") as c:
    c.run("disk", "create", "d", "--size", "1G")
    uri = c.run("disk", "attach", "d", "--host", "h1")["nbd"]
    guest = connect(uri)
    assert read(guest, 0, 128 * K)[0] == 0
    tool = Stopped(uri)
    time.sleep(2)
    reader = threading.Thread(target=read, args=(guest, 0, 128 * K), daemon=True)
    reader.start()
    is_served = wait(15, lambda: not reader.is_alive())
finish(not is_served, "a read of 128 KiB waits behind one unread answer")
