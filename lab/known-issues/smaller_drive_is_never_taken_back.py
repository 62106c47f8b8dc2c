"""A host has two drives of different sizes. The smaller is a few seconds late at one start, so the
host lets it go. When it turns up it is refused for good: it stays `unused` through restarts, and
`host drive add` refuses it too, until it is erased. In the control the drives have one size, and
the late one is taken in.

That breaks docs/drives.md: "A host can have up to 32 drives, of different sizes", and "It turns up
later: it takes the drive in as it runs. One that had been let go gets a new id, and keeps its
records" (F34: a drive that comes back needs no operator).

Cause: `Set::suits` (crates/runtime/src/flash/purpose.rs) lets `Opening::rename` give a drive a new
id only if its ledger is as large as the set's, and `Search::into_set` (flash/set/start.rs) takes
the set's from the drives that this start has found. A start without the drive that has the smallest
ledger so raises the bar above that drive. On real drives that is any first drive under 512 GiB
beside a larger one, and any drive that 0.3 formatted beside one of over 128 GiB that was added
after the upgrade.

Remedy: Take in a drive whose ledger can hold the table, and lower the table's room to it. Or keep
the smallest ledger in the roster.
"""
# needs: cores=1 gib=1

import time

from cluster import Cluster
from commands import attempt
from common import attach, connect, fill, finish, say, wait
from host_drives import all_work, drives, list_in_config, plug, states_by_name, stop, unplug


def is_taken_back(second_size):
    with Cluster(hosts=2, flash_size="64M", polling="never", set="hold=1h") as c:
        first, second = c.flash("h1"), c.dir / "flash" / "second.flash"
        c.run("host", "drive", "add", "h1", second, "--size", second_size)
        list_in_config(c, "h1", [first, second])
        c.run("disk", "create", "d", "--size", "64M")
        fill(connect(attach(c, "h1")), 4, b"A")
        stop(c, "h1")
        unplug(first)
        c.start("h1")
        assert wait(30, lambda: states_by_name(c, "h1")[first.name] == "unused"), (
            "the absent drive was not let go"
        )
        say("the first drive has been let go, and turns up")
        plug(first)
        if wait(10, lambda: all_work(c, "h1", 2)):
            return say(f"beside one of {second_size}, it is taken in") or True
        say(f"beside one of {second_size}:", [(d["state"], d["detail"]) for d in drives(c, "h1")])
        stop(c, "h1")
        c.start("h1")
        time.sleep(3)
        say("after a restart:", states_by_name(c, "h1"))
        say("host drive add:", attempt(c, "host", "drive", "add", "h1", first, "--erase"))
        return False


assert is_taken_back("64M"), "the control failed"
finish(
    not is_taken_back("128M"),
    "a healthy drive that was late once is never taken back, because the host's other drive is larger",
)
