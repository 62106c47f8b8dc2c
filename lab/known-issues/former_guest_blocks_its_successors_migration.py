"""A data disk is failed over while its guest's daemon is down. That guest closes it before the daemon
is back, and runs on. `disk migrate --from`, which OpenStack always uses, is then refused for the
disk's new guest until the first one is shut down.

Promise: B6, and step 1 of 0.4.0's "Live migration" in front-ends.md.

Cause: since 99b848c3 `--from` and `--resume` are refused while
`has_old_qemu`, which is true for as long as a
process lives that was last noted under an ended attachment (`OfferLog::with_live_qemu`).

The daemon cannot see such a close. `disk attach --unplugged-on` lifts the refusal.
"""
# needs: seconds=200 cores=1 gib=1

import time

from cluster import Cluster, CommandError
from common import attach, finish, say
from shell_guest import Guest


def is_refused(how):
    with Cluster(hosts=3, flash_size="64M") as c, Guest(c, "first", "-S") as first:
        c.run("disk", "create", "d", "--size", "32M")
        server = {"type": "unix", "path": attach(c, "h1").split("socket=")[1]}
        node = {"node-name": "data"}
        assert first.qmp("blockdev-add", driver="nbd", server=server, export="d", **node) == {}
        if how == "detach":
            c.run("disk", "detach", "d", "--force")
        if how == "fail-over":
            c.kill("h1")
        present = attach(c, "h2", "--force")
        assert first.qmp("blockdev-del", **node) == {}
        if how == "fail-over":
            c.start("h1")
        time.sleep(5)
        try:
            c.run("disk", "migrate", "d", "--to", "h3", "--from", present)
        except CommandError as error:
            say(how, error)
            return True
        say(how, "prepared")
        return False


ways = "attach", "detach", "fail-over"
bad = [it for it in ways if is_refused(it)]
finish(bad, f"a guest that had closed the disk kept its successor from migrating, after: {bad}")
