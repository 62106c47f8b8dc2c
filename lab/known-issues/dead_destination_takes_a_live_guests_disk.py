"""A guest on h1 unplugs disk x, which is moved to h2 with `migrate --to` and `--finish`, and stays
in its group. Later the guest's own migration to h2 is prepared. No guest ever connects there. 1. h2
dies. `host failover h2` exits with 0, and forces the healthy guest on h1 out of its root disk,
which was never attached to h2. It gets EIO for good. 2. Or the migration is called off. `--abort`
says falsely that the disk has moved, and `attach --force` at the source, which should spare the
guest, ends it. New in c112f79b. e2158fff refuses that abort too, but keeps the guest in both cases
(run it with LATE_GROUP=1, since its `migrate x` takes the root disk along). Tried without libvirt's
tickets.

Promise: B6, a disk survives another host's death and a live move. GRP4. front-ends.md: a force at a
migration's source "aborts the migration, and ends only the destination's guest".

Cause: `are_together` and `arrived_at` (crates/admin/src/operations/guests_disks.rs) take an arrival
by any earlier migration, however long finished, for half of the present one.

Remedy: note in an intent which disks were prepared with it, or take a disk that moves alone out of
its group.
"""
# needs: cores=1 gib=1

import os
import time

from cluster import Cluster
from common import attach, finish, say, write
from etcd_tools import cli, new_disk


def is_cut_off(x_migrates, dies):
    with Cluster(hosts=4, flash_size="32M", polling="never") as c:
        root, x = new_disk(c, "root", "h1"), new_disk(c, "x", "h1")
        assert write(root, 0, b"A") == write(x, 0, b"A") == 0

        def group():
            return c.run("disk", "set", "root", "x", "--group", "g")

        if "LATE_GROUP" not in os.environ:
            group()
        x.close()
        time.sleep(1)
        if x_migrates:
            c.run("disk", "migrate", "x", "--to", "h2")
            c.run("disk", "migrate", "x", "--finish")
        else:
            attach(c, "h2", "--force", disk="x")
        if "LATE_GROUP" in os.environ:
            group()
        c.run("disk", "migrate", "root", "--to", "h2")
        assert write(root, 0, b"B") == 0
        if dies:
            c.kill("h2")
            c.run("host", "failover", "h2")
        elif (said := cli(c, "disk", "migrate", "root", "--abort"))[0]:
            say(said)
            attach(c, "h1", "--force", disk="root")
        error = write(root, 0, b"C")
        say(f"x migrated: {x_migrates}; h2 died: {dies}; the write on h1 gives {error}")
        return error != 0


assert not is_cut_off(False, True) and not is_cut_off(False, False)
finish(
    any([is_cut_off(True, True), is_cut_off(True, False)]),
    "a healthy guest that never left h1 was forced out of its root disk",
)
