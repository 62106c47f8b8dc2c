"""A disk is removed with `--discard` while its OSD stalls. The command succeeds, and the objects of
the disk's journal stay in the pool. In the control Ceph answers, and they go. It needs Ceph.

Cause: the command waits 5 s for Ceph, and a tombstone has no URI with which to try again. See
journal/bugs/removed-disk-leaves-data-in-ceph.md.

Remedy: keep the URI in etcd until the journal has gone.
"""
# needs: cores=1 gib=2

import json
import signal
import time

from arrays import Ceph
from cluster import Cluster
from common import attach, connect, finish, say, write


def journal(ceph, name):
    image = json.loads(ceph.run(f"rbd info {name} --format json"))["id"]
    return [it for it in ceph.run("rados -p rbd ls").split() if image in it and "journal" in it]


def is_left(c, ceph, name, stalls):
    c.run("disk", "add", name, "--volume", ceph.image(name, "32M"), timeout=60)
    assert write(connect(attach(c, "h1", disk=name)), 0, b"A") == 0
    c.run("disk", "detach", name, "--force")
    assert journal(ceph, name), ceph.run("rados -p rbd ls")
    if stalls:
        ceph.daemons["osd.0"].send_signal(signal.SIGSTOP)
    c.run("disk", "remove", name, "--discard", timeout=60)
    ceph.daemons["osd.0"].send_signal(signal.SIGCONT)
    time.sleep(5)
    say(name, "leaves", left := journal(ceph, name))
    return left


with Ceph() as ceph, Cluster(hosts=2, flash_size="64M") as c:
    assert not is_left(c, ceph, "control", stalls=False), "the control failed"
    left = is_left(c, ceph, "d", stalls=True)
finish(left, "a removed disk's journal stays in Ceph")
