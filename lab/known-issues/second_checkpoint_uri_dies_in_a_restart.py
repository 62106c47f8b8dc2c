"""A checkpoint is made on h1, and its disk migrates to h2. The backup repeats the command, as the
manual says, and gets a URI on h2. The disk migrates on to h3, and h2 goes on serving that URI. Then
h2's daemon restarts, as in a rolling upgrade. The URI never comes back, although the checkpoint is
still held. The URI of h1 does come back after the same restart.

Promise: BAK3 and backups.md: the checkpoint "survives a migration, a restart, a fail-over [...] The
URI belongs to the host that printed it. That host goes on serving it after the disk has moved".

Cause: The entry names only the host that made the checkpoint. `Disk::update_checkpoint_export`
(crates/protocol/src/disk/checkpoints.rs) knows of any other host's offer only by
`exported_checkpoint`, which is in memory.

Remedy: Note each host that has printed a URI in the entry or in that host's ledger, or say in the
manual that only the first URI lasts.
"""
# needs: cores=1 gib=1

from cluster import Cluster
from common import K, connect, finish, read, show, within, write
from etcd_tools import new_disk, stop_cleanly

with Cluster(hosts=3, flash_size="64M") as c:

    def migrate(host):
        c.run("disk", "migrate", "d", "--to", host)
        c.run("disk", "migrate", "d", "--finish")

    def serves(uri):
        return (n := connect(uri)) and within(10, read, n, 0) == (0, b"A" * 4 * K)

    n = new_disk(c, "d", "h1")
    assert write(n, 0, b"A") == 0
    n.close()
    first = c.run("disk", "checkpoint", "d", "--job", "nightly")["nbd"]
    migrate("h2")
    second = c.run("disk", "checkpoint", "d", "--job", "nightly")["nbd"]
    migrate("h3")
    stop_cleanly(c, "h1")
    c.start("h1")
    assert serves(first) and serves(second)
    stop_cleanly(c, "h2")
    c.start("h2")
    is_gone = not serves(second)
    assert serves(first) and not show(c)["checkpoint"]["broken"]
finish(is_gone, "the URI that h2 printed is gone after a restart, while its checkpoint is held")
