"""On Ceph, another program bans a silent owner for an hour, as `rbd snap create` does. The host that takes the disk begins to replace that entry with a long one,
and dies in those two seconds. No other host can then take the disk until the operator removes the dead host's mark, or until that host has been back for an hour.
Nothing is lost. It needs Ceph.

Cause: Ceph can prolong an entry only by removing it, the monitors take that command from any client at any time, and no other machine can tell a dead host from a paused one.
Remedy: None is known that is safe: see journal/bugs/dead-taker-leaves-its-mark.md."""
# needs: cores=1 gib=1
from arrays import *

with Ceph() as ceph, Cluster(hosts=3, flash_size="128M") as c:
    c.run("disk", "add", "d", "--volume", ceph.image("d", "32M"), timeout=60)
    assert write(connect(attach(c, "h1")), 0, b"A") == 0; c.run("disk", "drain", "d")
    fence = next(name for name in ceph.run("rados -p rbd ls").split() if "fence" in name)
    marks = lambda: [name for name in ceph.run("rados -p rbd listxattr rbd_directory").split() if "prolonging" in name]
    ceph.run(f"ceph osd blocklist add {ceph.run(f'rados -p rbd getxattr {fence} tandem.fence').split()[3]} 3600")
    c.kill("h1"); ceph.run("ceph config set mon paxos_propose_interval 4"); ceph.run("ceph config set mon paxos_min_wait 4")
    taking = begin(c, "disk", "attach", "d", "--host", "h2", "--force")
    assert wait(60, marks); c.kill("h2"); taking.kill(); c.start("h1")
    ceph.run("ceph config rm mon paxos_min_wait"); ceph.run("ceph config rm mon paxos_propose_interval")
    assert marks(), "the taker died too late"
    def is_taken(timeout): return cli(c, "disk", "attach", "d", "--host", "h3", "--force", timeout=timeout)[0] == 0 and cli(c, "disk", "drain", "d", timeout=timeout)[0] == 0
    waits = not is_taken(20) and "rmxattr" in str(brief(c)); say(brief(c))
    for mark in marks(): ceph.run(f"rados -p rbd rmxattr {fence} {mark}"); ceph.run(f"rados -p rbd rmxattr rbd_directory {mark}")
    c.start("h2"); assert is_taken(60), ("the operator's remedy failed", brief(c))
    assert read(connect(attach(c, "h3")), 0)[1][:1] == b"A"
finish(waits, "a disk waits for the operator, after its taker died as it replaced a short ban")
