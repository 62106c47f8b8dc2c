"""An attached disk's volume is put back to a snapshot. `disk attach --accept-restore` ends the old
attachment, as it should, and then fails with `superseded`, although no other command has run. New
since e2158fff.

Cause: probably, the command keeps to the attachment that it found first, and takes the end that it
caused itself for another command's work.
"""
# needs: cores=1 gib=1

from cluster import Cluster
from common import fill, finish, say
from etcd_tools import cli, new_disk

said = []
for _ in range(3):
    with Cluster(hosts=3, flash_size="64M") as c:
        n = new_disk(c, "d", "h1")
        fill(n, 1, b"A")
        c.run("disk", "drain", "d")
        snapshot = c.raw("d").read_bytes()
        fill(n, 1, b"B")
        n.close()
        c.run("disk", "drain", "d")
        c.kill("array")
        c.raw("d").write_bytes(snapshot)
        c.start("array")
        said.append(cli(c, "disk", "attach", "d", "--host", "h1", "--accept-restore", timeout=25))
        say(said[-1])
finish(
    any("another has replaced" in text for _, text in said),
    "`attach --accept-restore` was superseded by itself",
)
