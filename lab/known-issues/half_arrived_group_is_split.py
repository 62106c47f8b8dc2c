"""An NBD guest with a group of two disks has migrated from h1 to h2. It has written to its root
disk there, and has only read its data disk, so that one is still attached to h1, on its way to h2.
Then h2 falls silent.

`host failover h2` exits with 0, moves the root disk alone, and says nothing of the data disk. So
does `disk attach root --force`. The group is on two hosts, and the data disk cannot be attached
where the guest is to start. When h2 is heard again, the guest that was forced out takes the data
disk with its next write, and that write is acknowledged.

Promise: groups.md: "They fail over and migrate together, so the guest never finds them on two
hosts." runbook.md, TandemHostDown: "A group always stays together", and "Either is safe even if the
old guest still runs: it is never served again".

Cause: `Run::movable_groups` in crates/admin/src/operations/failover.rs, and `with_companions` in
groups.rs, look only at each disk's attachment. A member whose migration's intent names the dead
host is left out, and keeps that intent.

Remedy: Count such a member as being on that host if another of its group has arrived there, and
move it in the same transaction.
"""
# needs: cores=1 gib=1

import time

from cluster import Cluster
from common import K, connect, finish, read, say, within, write
from etcd_tools import cli, entry, new_disk


def is_split(command, has_written_to_both):
    with Cluster(hosts=4, flash_size="64M") as c:
        for disk in "root", "data":
            assert write(new_disk(c, disk, "h1"), 0, b"A") == 0
        c.run("disk", "set", "root", "data", "--group", "vm")
        printed = c.run("disk", "migrate", "root", "--to", "h2")
        root, data = connect(printed["nbd"]), connect(printed["group"]["data"]["nbd"])
        assert write(root, 0, b"B") == 0 and read(data, 0) == (0, b"A" * 4 * K)
        if has_written_to_both:
            assert write(data, 0, b"B") == 0
        time.sleep(2)
        c.pause("h2")
        code, said = cli(c, *command.split(), timeout=30)
        hosts = {disk: entry(c, disk)["attachment"]["host"] for disk in ("root", "data")}
        say(f"`{command}` exits with {code}, and the disks are on", hosts)
        assert code == 0 or not has_written_to_both, said
        if code:
            return False
        if hosts["data"] != "h3":
            say(cli(c, "disk", "attach", "data", "--host", "h3")[1])
        c.resume("h2")
        errors = [within(15, write, n, 0, b"C") for n in (root, data)]
        say("the old guest's writes end with", errors)
        return hosts["root"] != hosts["data"] or 0 in errors


commands = ["host failover h2 --to h3", "disk attach root --host h3 --force"]
assert not any([is_split(it, has_written_to_both=True) for it in commands])
finish(
    any([is_split(it, has_written_to_both=False) for it in commands]),
    "a group that had half arrived at the dead host is split, and the guest that was forced out takes its other disk",
)
