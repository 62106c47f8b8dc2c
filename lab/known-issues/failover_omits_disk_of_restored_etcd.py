"""etcd is restored while both hosts that know better are off. `host failover` of one of them moves
the disk that the snapshot has, exits 0, and does not list one that was attached since. That disk
could not be served, since its holders are off, and `tandem recover` brings it back.

Cause: All that tells this from the plain death of two hosts is on their flash
(journal/bugs/restored-etcd-leaves-nothing-to-do.md).

Remedy: None is known, short of failing every fail-over while a second host is down.
"""
# needs: cores=1 gib=1

import time

from cluster import Cluster
from common import finish, say, write
from etcd_tools import cli, new_disk, restore_etcd, snapshot_etcd

with Cluster(hosts=3, flash_size="64M", set="hold=1h") as c:
    c.run("disk", "create", "old", "--size", "16M", "--policy", "write-through")
    c.run("disk", "attach", "old", "--host", "h1")
    c.kill("h3")
    time.sleep(5)
    snapshot_etcd(c)
    assert write(new_disk(c, "new", "h1"), 0, b"A") == 0
    c.kill("h1", "h2")
    restore_etcd(c)
    c.start("h3")
    code, said = cli(c, "host", "failover", "h1", timeout=30)
    say(code, said)
    assert "old" in said
finish(
    code == 0 and "new" not in said,
    "a fail-over exits 0 and omits a disk that is attached to its host",
)
