"""A copy of a volume whose journal has wrapped is added with `--accept-loss`, as documented. That disk
never uses its journal, and is removed. The next `disk add` needs `--force`, which also waives the
checks that protect data. 0.4.0 needed no flag.

Cause: `give_back` (crates/admin/src/operations/removal.rs) zeroes the pieces of old frames only if
the disk's own `journal_head` is above 0.

Remedy: none that is safe is known. See journal/bugs/old-journal-needs-force.md.
"""
# needs: cores=1 gib=2

import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from common import K, M, attach, fill, finish, say, show, wait, write
from etcd_tools import cli, entry, new_disk


def overwrite(_: int) -> None:
    for _ in range(40):
        write(guest, random.randrange(200) * 64 * K, b"B", random.randrange(1, 60) * 4 * K)


def is_refused(name: str, *flags: str) -> bool:
    status, text = cli(c, "disk", "add", name, "--volume", c.raw(name), "--size", "16M", *flags)
    say(name, flags, text)
    assert status == 0 or "the journal would overwrite" in text
    return status != 0


with Cluster(hosts=2, flash_size="512M") as c:
    guest = new_disk(c, "d", "h1")
    while entry(c)["journal_head"] < 70 * M:
        assert wait(20, lambda: show(c)["state"] == "write-back")
        fill(guest, 16, b"A")
        c.pause("h2")
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(overwrite, range(8)))
        c.resume("h2")
        c.run("disk", "drain", "d")
    guest.close()
    time.sleep(0.5)
    c.run("disk", "detach", "d")
    shutil.copy(c.raw("d"), c.raw("a"))
    assert not is_refused("a", "--accept-loss"), "the control failed"
    attach(c, "h1", disk="a")
    c.run("disk", "detach", "a")
    c.run("disk", "remove", "a")
    bug = is_refused("a")
finish(bug, "`disk add` needs --force for Tandem's own old journal")
