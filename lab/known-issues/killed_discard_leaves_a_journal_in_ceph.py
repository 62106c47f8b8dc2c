"""`disk remove --discard` is killed just after the disk has left etcd. A repeat succeeds, and the
disk's journal stays in the pool. In the control it is not killed. It needs Ceph.

Cause: the journal is deleted last, and a tombstone has no URI with which to try again. See
journal/bugs/removed-disk-leaves-data-in-ceph.md.

Remedy: keep the URI in etcd until the journal has gone.
"""
# needs: cores=1 gib=2

import contextlib
import json
import os
import subprocess

from arrays import Ceph
from cluster import Cluster
from common import attach, connect, finish, say, write
from etcd_tools import entry


def journal(ceph: Ceph, name: str) -> list[str]:
    image = json.loads(ceph.run(f"rbd info {name} --format json"))["id"]
    return [it for it in ceph.run("rados -p rbd ls").split() if image in it and "journal" in it]


def is_left(c: Cluster, ceph: Ceph, name: str, is_killed: bool) -> bool:
    c.run("disk", "add", name, "--volume", ceph.image(name, "32M"), timeout=60)
    assert write(connect(attach(c, "h1", disk=name)), 0, b"A") == 0
    c.run("disk", "detach", name, "--force")
    assert journal(ceph, name), ceph.run("rados -p rbd ls")
    discard = ["disk", "remove", name, "--discard"]
    if is_killed:
        c.pause("h2")  # The command waits a moment for it to hear of the removal.
        env = {**os.environ, "TANDEM_CONFIG": str(c.dir / "tandem.toml")}
        command = subprocess.Popen([c.binary, *discard], env=env)
        with contextlib.suppress(StopIteration):
            while entry(c, name):
                assert command.poll() is None, "the command has ended too soon"
        command.kill()
        command.wait()
        c.resume("h2")
    c.run(*discard, timeout=60)
    say(name, "leaves", left := journal(ceph, name))
    return bool(left)


with Ceph() as ceph, Cluster(hosts=2, flash_size="64M") as c:
    assert not is_left(c, ceph, "control", is_killed=False), "the control failed"
    left = is_left(c, ceph, "d", is_killed=True)
finish(left, "a removed disk's journal stays in Ceph")
