"""A disk migrates, and its index follows it slowly. Until all of that has come, the source keeps one
copy and the destination builds another, but neither counts any of it as memory in use. The control
is the count at the source before, and at the destination afterwards.

Cause: the budget adds up only the indexes of the disks that a host serves. See journal/lazy-index.md.

Remedy: have each index count itself for as long as it exists.
"""
# needs: cores=1 gib=1

import re
import time

from admin_api import Api
from cluster import Cluster
from common import K, M, finish, log, say, wait, write
from etcd_tools import new_disk


def counted(c: Cluster, host: str) -> float:
    _, page = Api(c, host, "monitor").ask("GET", "/metrics")
    return float(re.search(r"^tandem_host_index_bytes\S* (\S+)", page, re.M)[1])


with Cluster(hosts=2, flash_size="256M", polling="never", set="hold=1h") as c:
    with open(c.dir / "tandem.toml", "a") as config:
        config.write('index_load_pause = "24s"\n')
    c.kill("h2")
    c.start("h2")
    guest = new_disk(c, "d", "h1", size="128M")
    assert all(write(guest, at, b"A", 512) == 0 for at in range(0, 80 * M, 4 * K))
    guest.close()
    time.sleep(1)
    whole = counted(c, "h1")
    assert whole > 500 * K, "the control failed"

    c.run("disk", "migrate", "d", "--to", "h2")
    c.run("disk", "migrate", "d", "--finish")
    totals = []

    def has_arrived() -> bool:
        totals.append(counted(c, "h1") + (at_destination := counted(c, "h2")))
        return at_destination > 0.9 * whole

    assert wait(60, has_arrived), "the control failed"
    assert "loaded the index" not in log(c, "h2"), "it was read from flash, and not from the source"
    say(f"the index has {whole:.0f} bytes, and the hosts together counted {min(totals):.0f}")
finish(min(totals) < whole / 2, "no host counted a migrating index towards its budget")
