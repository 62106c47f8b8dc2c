"""A host loses only its path to the array, and its disk is detached. The dirty data stays on flash
for as long as that path is down, although the disk has no guest, and its mirror has every record
and can reach the array. If the host dies outright instead, the mirror drains the disk in seconds.

Breaks: C21, "The drain then goes on by itself, through a restart or the death of its host", and F1,
"One host's failure needs no operator". backups.md admits it as a limit.

Cause: `Disk::give_way_unless_logged_in` (crates/protocol/src/disk/caretaker.rs) covers only a
caretaker's claim that has yet to open. An owner whose attachment has ended never gives way.

Remedy: let the owner of a detached disk give its claim up as such a caretaker does.
"""
# needs: seconds=300 cores=1 gib=1

from cluster import Cluster
from commands import detail
from common import attach, connect, finish, say, wait, write


def drains(dies):
    with Cluster(hosts=3, netns=True, flash_size="64M", set="hold=1h") as c:
        c.run("disk", "create", "d", "--size", "16M")
        guest = connect(attach(c, "h1"))
        assert write(guest, 0, b"A") == 0
        guest.close()
        c.cut("h1", ["array"])
        c.run("disk", "detach", "d", "--no-wait")
        if dies:
            c.kill("h1")
        done = wait(100, lambda: open(c.raw("d"), "rb").read(1) == b"A")
        say("dead host:" if dies else "live host:", detail(c))
        return done


assert drains(True)
finish(
    not drains(False),
    "4 KiB of a detached disk had not reached the array after 100 s, although its mirror could reach it",
)
