"""A group is migrating, and its guest has taken one disk to the destination. `disk migrate --abort`
is refused if it names the other disk. If it names the one that has arrived, it exits with 0 and
aborts nothing. The other disk stays migrating, and the destination then takes it too. A script that
resumes the source's guest because the abort has succeeded runs a guest that gets only errors.

Promise: groups.md: "`--abort` is refused once one of the group has arrived." Also M3.

Cause: `abort_group_migration` in crates/admin/src/operations/groups.rs takes the destination only
from the named disk's intent, which has ended.

Remedy: Find the destination as `finish_group_migration` does, and refuse while another disk of the
group is going there.
"""
# needs: cores=1 gib=1

from cluster import Cluster
from common import connect, finish, say, write
from etcd_tools import cli, new_disk

with Cluster(hosts=3, flash_size="64M") as c:
    source, _ = new_disk(c, "root", "h1"), new_disk(c, "data", "h1")
    c.run("disk", "set", "root", "data", "--group", "vm")
    printed = c.run("disk", "migrate", "root", "--to", "h2")
    root, data = connect(printed["nbd"]), connect(printed["group"]["data"]["nbd"])
    assert write(root, 0, b"B") == 0
    assert cli(c, "disk", "migrate", "data", "--abort")[0] != 0
    code, said = cli(c, "disk", "migrate", "root", "--abort")
    say(f"exit {code}:", said)
    say(
        f"the destination's write to the other disk ends with {write(data, 0, b'B')}, and the source's write with {write(source, 0, b'C')}"
    )
finish(
    code == 0,
    "`--abort` exited with 0 for a group of which one disk had arrived, and left the other migrating",
)
