"""Twenty of a host's disks drain to volumes that take a second to answer. A disk on a healthy
LUN then takes many seconds to drain. The control is the same drain before they are added.

Cause: the host's disks share its window for the array, and its queue for superblocks. See
journal/array-windows.md.

Remedy: keep those for each target.
"""
# needs: cores=1 gib=2

import time
from concurrent.futures import ThreadPoolExecutor

from arrays import Tgt, begin, cli, sparse
from cluster import Cluster
from commands import add_lun
from common import K, M, attach, connect, finish, say, write
from etcd_tools import new_disk

SLOW = [f"slow{n}" for n in range(20)]


def scatter(guest):
    assert all(write(guest, at, b"A") == 0 for at in range(0, 16 * M, 256 * K))


def seconds_to_drain(c, guest):
    scatter(guest)
    began = time.monotonic()
    say(cli(c, "disk", "drain", "d", timeout=30))
    return time.monotonic() - began


with (
    Cluster(hosts=2, flash_size="256M", array_latency="1s", polling="never", set="hold=1h") as c,
    Tgt(sparse(c.dir / "lun", 81 * M)) as san,
    ThreadPoolExecutor(len(SLOW)) as pool,
):
    add_lun(c, san.uri(), "16M")
    healthy = connect(attach(c, "h1"))
    assert seconds_to_drain(c, healthy) < 1.5, "the control failed"
    guests = list(pool.map(lambda name: new_disk(c, name, "h1"), SLOW))
    list(pool.map(scatter, guests))
    drains = [begin(c, "disk", "drain", name) for name in SLOW]
    time.sleep(3)
    seconds = max(seconds_to_drain(c, healthy) for _ in range(2))
    for drain in drains:
        drain.kill()
finish(seconds > 5, f"beside slow volumes, a healthy disk's drain took {seconds:.0f} s")
