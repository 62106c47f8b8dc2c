"""A client watches etcd with a host's key, and that host is then retired. New connections with the
key are refused, but the watch still gets every new entry.

Cause: etcd reads its revocation list only at a handshake. See journal/keys.md.

Remedy: none in Tandem. Restart each member of etcd, as `host retire` advises.
"""
# needs: cores=1 gib=1

import subprocess
import time

from cluster import Cluster
from common import finish, wait
from locks_and_keys import config, etcdctl, steal

with Cluster(hosts=3, flash_size="64M") as c, open(c.dir / "heard", "w") as heard:
    key = steal(c, "host-h3")
    flags = [
        f"--endpoints=https://{config(c)['etcd']['endpoints'][0]}",
        f"--cacert={key[0]}",
        f"--cert={key[1]}",
        f"--key={key[2]}",
    ]
    watch = subprocess.Popen(
        ["etcdctl", *flags, "watch", "--prefix", "/tandem/disks/"], stdout=heard
    )
    time.sleep(3)

    def hears_of(disk):
        c.run("disk", "create", disk, "--size", "16M")
        return wait(15, lambda: disk in (c.dir / "heard").read_text())

    assert hears_of("made-before")
    c.kill("h3")
    c.run("host", "retire", "h3", timeout=60)
    assert etcdctl(c, key, "get", "x") is None, "the key was not revoked"
    still_hears = hears_of("made-afterwards")
    watch.kill()
finish(still_hears, "a revoked key still reads etcd through a connection that it had open")
