"""One disk of a group is `stopped`, because its volume has gone back in time. `disk attach --force`
of the group is to be refused, with nothing changed. It takes both disks from the running guest all
the same, and only then fails, without printing any address.

Promise: groups.md, If one disk cannot move: "The new host first checks that it reaches every
volume, and that no disk is stopped. If one fails the check, all stay where they were, and the error
names that disk."

Cause: `move_entry` in crates/admin/src/api/takeovers.rs, and `movable_groups` in
operations/failover.rs, ask `Entry::why_stopped`, which knows nothing of `rolled_back_to`.

Remedy: Decline a group if one of its entries has `rolled_back_to`.
"""
# needs: cores=1 gib=1

import os
import shutil
import time

from cluster import Cluster
from common import finish, say, show, wait, within, write
from etcd_tools import cli, entry, new_disk


def moves(trouble):
    with Cluster(hosts=3, flash_size="64M") as c:
        root, data = new_disk(c, "root", "h1"), new_disk(c, "data", "h1")
        c.run("disk", "set", "root", "data", "--group", "vm")
        shutil.copy(c.raw("data"), c.dir / "snapshot")
        assert write(data, 0, b"A") == 0
        c.run("disk", "drain", "data")
        c.kill("array")
        os.unlink(c.raw("data")) if trouble == "out of reach" else shutil.copy(
            c.dir / "snapshot", c.raw("data")
        )
        c.start("array")
        within(1, write, data, 0, b"B")
        assert trouble != "stopped" or wait(40, lambda: show(c, "data")["state"] == "stopped")
        time.sleep(2)
        code, said = cli(c, "disk", "attach", "root", "--host", "h2", "--force", timeout=20)
        hosts = [entry(c, disk)["attachment"]["host"] for disk in ("root", "data")]
        say(
            f"data is {trouble}: exit {code}, the disks are on {hosts}, and the guest's write ends with {write(root, 0, b'C')}:",
            said,
        )
        return hosts != ["h1", "h1"]


assert not moves("out of reach")
finish(
    moves("stopped"), "a force that failed has moved a group, although one of its disks is stopped"
)
