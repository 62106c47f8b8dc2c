"""A script runs `disk attach NAME --host h1 --force` for each disk of a group that is on h1, to
start its guest again there. The old guest has the second disk open, and not the first. Both runs
exit with 0, but the second ends the attachment that the first has just printed, so the new guest
gets EIO there. New in c112f79b: e2158fff passes.

Promise: GRP7: "A script that runs the command for each disk in turn still works".

Cause: the first force takes its disk alone (`is_unplugged`). For the second, `ends_own_guest`
(crates/admin/src/api/takeovers.rs) asks only whether the named disk's force is a repeat, and renews
all.

Remedy: do not renew a companion for which `would_repeat_force`.
"""
# needs: cores=1 gib=1

import time

from cluster import Cluster
from common import attach, connect, finish, say, write
from etcd_tools import new_disk


def has_dead_address(c, group, first_is_unused):
    disks = group + "-a", group + "-b"
    old = [new_disk(c, it, "h1") for it in disks]
    c.run("disk", "set", *disks, "--group", group)
    if first_is_unused:
        old[0].close()
        time.sleep(1)
    printed = [attach(c, "h1", "--force", disk=it) for it in disks]
    errors = [(n := connect(it)) and write(n, 0, b"B") for it in printed]
    say(f"first disk unused: {first_is_unused}; writes at the printed addresses give {errors}")
    return errors != [0, 0]


with Cluster(hosts=3, flash_size="32M", polling="never") as c:
    assert not has_dead_address(c, "control", False)
    bug = has_dead_address(c, "g", True)
finish(bug, "a force for each disk in turn left the first disk's new address dead")
