"""Three hosts in three fault domains have a disk that has long been idle and drained. All lose
power, and one mirror stays off. With two copies the disk opens by itself. With three copies it is
`waiting` until an operator acts, although its owner and a mirror are back, and each of its writes
was on all three. So asking for one more copy makes the disk less available.

Promise: promises.md lets a disk wait after a power cut only if "it was written in the last few
seconds before the cut".

Cause: `Log::may_go_idle` in crates/protocol/src/owner/log/members.rs needs a standby, and
`Evidence::has_stayed_idle` in takeover/verdict.rs needs `copies` members, not two.

Remedy: Give the disk a standby. Two members would be enough only if at most one may have old flash,
and three copies are meant to outlast two such faults.
"""
# needs: cores=1 gib=1

import time

from cluster import Cluster
from common import K, attach, connect, finish, read, say, write
from etcd_tools import cli, new_disk

with Cluster(hosts=3, flash_size="64M") as c:
    for disk, copies in ("two", 2), ("three", 3):
        assert write(new_disk(c, disk, "h1", "--copies", copies), 0, b"A") == 0
        c.run("disk", "drain", disk)
    time.sleep(20)
    c.kill(*c.hosts, "etcd")
    for name in "etcd", "h1", "h2":
        c.start(name)
    assert read(connect(attach(c, "h1", disk="two")), 0) == (0, b"A" * 4 * K)
    code, said = cli(c, "disk", "attach", "three", "--host", "h1", timeout=20)
    say(said)
finish(code, "after a power cut, an idle disk with three copies waits for a mirror that stays off")
