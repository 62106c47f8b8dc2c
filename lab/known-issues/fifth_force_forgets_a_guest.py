"""A disk is taken by force from h1, whose guest still runs, and then from four more hosts. The old
guest can now migrate with no `--from`, and its writes are acknowledged. After only three more
forces, its QEMU is refused.

Cause: `ForcedOut::add` (crates/protocol/src/entry/forced_out.rs) keeps four hosts, and forgets the
earliest.

Remedy: forget a host only once it has said that its guest is gone.
"""
# needs: cores=4 gib=1

from cluster import Cluster
from common import attach, connect, finish, write
from shell_guest import Guest, vhost
from stale_guests import migrates_and_writes


def is_let_back(later_hosts):
    with Cluster(hosts=6, flash_size="64M") as c:
        c.run("disk", "create", "d", "--size", "64M")
        with Guest(
            c, "old", vhost(c.run("disk", "attach", "d", "--host", "h1")["vhost_user"])
        ) as old:
            old.booted()
            assert old.disk_works()
            for host in later_hosts:
                assert write(connect(attach(c, host, "--force")), 0, b"R") == 0
            assert not old.disk_works()
            return migrates_and_writes(c, old, "h3")


assert not is_let_back(["h2", "h3", "h4", "h5"]), "the control failed"
finish(
    is_let_back(["h2", "h3", "h4", "h5", "h6"]),
    "after five forces, the first guest that was forced out took its disk back",
)
