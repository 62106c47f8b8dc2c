"""`disk attach --force` of a group times out after its transaction has landed, and is repeated, as
its error advises. The repeat exits with 0, but prints no `group`. The other disks have moved and
their old addresses are dead, yet no run has said so, or printed their new ones.

Promise: GRP7: "`--json` prints the other disks' addresses". C3: every command can be interrupted
and repeated. The stricter audit found it, in `x-detach-405895008`.

Cause: `group_to_force` (crates/admin/src/operations/groups.rs) gives `None` once the named disk is
at that host, so `attach_with_group` lists only that disk.

Remedy: list the companions that are attached there too.
"""
# needs: cores=1 gib=1

import contextlib

from cluster import Cluster, CommandError
from common import attach, finish, say, show


def prints_group(times_out_first):
    with Cluster(hosts=3, flash_size="64M", polling="never") as c:
        for disk in "a", "b":
            c.run("disk", "create", disk, "--size", "64M")
            attach(c, "h1", disk=disk)
        c.run("disk", "set", "a", "b", "--group", "g")
        c.kill("h1")
        force = "disk", "attach", "a", "--host", "h2", "--force"
        if times_out_first:
            c.pause("h3")
            with contextlib.suppress(CommandError):
                assert not c.run(*force, timeout=5)
            c.resume("h3")
        printed = c.run(*force)
        say(
            f"timed out first: {times_out_first}; it prints {sorted(printed)}, and b is attached to {show(c, 'b')['attached_to']}"
        )
        assert show(c, "b")["attached_to"] == "h2"
        return "b" in printed.get("group", {})


assert prints_group(False)
finish(
    not prints_group(True),
    "the run that succeeded gave no address for the rest of the group, which had moved",
)
