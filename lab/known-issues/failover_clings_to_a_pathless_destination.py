"""A group's migration to h2 is prepared, and no guest has connected there. h2 loses its path to the
array, and the source dies. `host failover` asks only h2, and leaves the group on the dead host,
also with `--to h3`, while advising to "choose another host". New in c112f79b: e2158fff moves the
group to h3.

Promise: GRP9: without `--to`, a fail-over tries up to three hosts for a group. B6.

Cause: `choose_hosts` (crates/admin/src/operations/failover.rs) puts a live destination before `to`
and the placement, even after it has declined.

Remedy: leave `run.decliners` out of `live_destinations`, at least if no disk has arrived there and
no client is connected.
"""
# needs: cores=1 gib=1

import time

from cluster import Cluster
from common import finish, say, write
from etcd_tools import cli, entry, new_disk


def stays(is_migrating):
    with Cluster(hosts=4, netns=True, flash_size="32M", polling="never") as c:
        for disk in "ab":
            assert write(new_disk(c, disk, "h1"), 0, b"A") == 0
        c.run("disk", "set", "a", "b", "--group", "g")
        if is_migrating:
            c.run("disk", "migrate", "a", "--to", "h2")
        c.cut("h2", ["array"])
        c.kill("h1")
        time.sleep(6)
        for flags in [], ["--to", "h3"]:
            code, said = cli(c, "host", "failover", "h1", *flags, timeout=40)
            hosts = [entry(c, it)["attachment"]["host"] for it in "ab"]
            say(f"migrating: {is_migrating}", flags, code, hosts, said[-150:] if code else "")
            if "h1" not in hosts:
                return False
        say(
            "a force to h3 exits with",
            cli(c, "disk", "attach", "a", "--host", "h3", "--force", timeout=15)[0],
        )
        return True


assert not stays(False)
finish(
    stays(True), "no fail-over takes the group off the dead host, although h3 and h4 could serve it"
)
