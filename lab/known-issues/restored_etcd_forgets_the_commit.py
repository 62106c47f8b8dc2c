"""An upgrade from 0.3.0 is committed. While all hosts are down, etcd is restored to just before
that. `upgrade status` then says what it said before the commit, although 0.3.0 refuses the hosts'
flash.

Cause: no entry has changed, so nothing looks lost. See journal/bugs/etcd-forgets-the-format.md.

Remedy: let a host whose flash has a later format than etcd raise etcd's.
"""
# needs: cores=1 gib=1

import os
import time

from cluster import Cluster
from common import finish, log, say, write
from etcd_tools import cli, new_disk, restore_etcd, snapshot_etcd, start_anyway, stop_cleanly

c = Cluster(hosts=3, flash_size="64M")
c.launches = os.environ["PREVIOUS_TANDEM"]
with c:
    c.launches = None
    for host in c.hosts:
        stop_cleanly(c, host)
        c.start(host)
    assert write(new_disk(c, "d", "h1"), 0, b"A") == 0
    c.run("disk", "detach", "d", "--force")
    time.sleep(5)
    before = c.run("upgrade", "status")
    snapshot_etcd(c)
    c.run("upgrade", "commit")
    time.sleep(5)
    assert c.run("upgrade", "status")["format"] > before["format"], before
    c.kill(*c.hosts)
    restore_etcd(c)
    for host in c.hosts:
        c.start(host)
    time.sleep(10)
    say(cli(c, "upgrade", "status")[1])
    is_offered = c.run("upgrade", "status")["format"] == before["format"]
    stop_cleanly(c, "h1")
    c.launches = os.environ["PREVIOUS_TANDEM"]
    start_anyway(c, "h1")
    is_refused = not c.alive("h1", wait=15)
    say(log(c, "h1").splitlines()[-1])
finish(is_offered and is_refused, "`upgrade status` offers a way back that 0.3.0 refuses")
