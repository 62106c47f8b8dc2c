"""A drive is replaced as the runbook says: `host drive remove PATH`, a new drive, `host drive add
PATH`. At a later power cut the host's two drives change paths, as /dev/nvme0n1 and /dev/nvme1n1 do,
and the one that is now at PATH is a few seconds late. The host never looks at PATH again, although
`flash` lists it. `host drive list` does not show that path, and says of the drive "it is not
there". The disk waits for ever with every drive in place, and `status` advises `--force`. In the
control no drive was ever replaced.

That breaks docs/drives.md ("paths and their order can change freely"; "It turns up later: it takes
the drive in as it runs"; a path is left alone only "until you run `host drive add` for it"), and so
F34.

Cause: `host drive add` does not clear `is_dismissed` on the old entry. `Roster::is_dismissed`
(crates/protocol/src/roster.rs) only lets a later entry with the same path hide it. When that drive
is seen at another path, the old entry is the last one at PATH again, and `Bay::vacant_paths`
(crates/runtime/src/flash/set/bay.rs) leaves PATH out.

Remedy: When a drive joins at a path, take that path off the entries that have left.
"""
# needs: cores=1 gib=1

import os
import time

from cluster import Cluster
from common import attach, brief, connect, fill, finish, read, say, wait, within
from host_drives import all_work, drives, plug, unplug


def serves_again(is_replaced):
    with Cluster(hosts=2, drives=2, flash_size="32M", polling="never", set="hold=1h") as c:
        one, other = c.flash("h1"), c.dir / "flash" / "h1-2.flash"
        assert wait(10, lambda: all_work(c, "h1", 2))
        if is_replaced:
            c.run("host", "drive", "remove", "h1", one)
            one.unlink()
            c.run("host", "drive", "add", "h1", one)
        c.run("disk", "create", "d", "--size", "64M")
        fill(connect(uri := attach(c, "h1")), 2, b"A")
        c.kill(*c.hosts)
        one.rename(f"{one}.x")
        other.rename(one)
        os.rename(f"{one}.x", other)
        unplug(one)
        for host in c.hosts:
            c.start(host)
        time.sleep(3)
        plug(one)
        got = within(30, read, connect(uri), 0)
        say(
            "the read gives",
            got and got[1][:1],
            "and the disk says",
            brief(c)["state"],
            [(os.path.basename(d["path"]), d["state"], d["detail"]) for d in drives(c, "h1")],
        )
        return got == (0, b"A" * 4096)


assert serves_again(False), "the control failed"
finish(
    not serves_again(True),
    "a late drive is never taken in at a path where a drive was once replaced, and its disk waits for ever",
)
