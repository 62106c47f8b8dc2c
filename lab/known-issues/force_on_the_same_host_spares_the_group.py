"""`disk attach NAME --host HOST --force` leaves the rest of the disk's group alone if the disk is
attached to HOST already.

1. A guest on h1 is forced out, to be started again there. The named disk gets a new attachment, but
the old guest goes on writing to its other disk. 2. A group's migration is called off by a force at
its source. Only the named disk's intent ends. The guest at the destination, which was forced out,
takes the other disk with its next write. The source's guest then gets errors on it, and the group
is on two hosts.

Promise: `disk attach --help`: "--force Take it from whichever guest has it, on a dead host or on
this one, and from any migration's destination. The rest of its group comes along." Also M11, and
groups.md: "the guest never finds them on two hosts".

Cause: `group_to_force` in crates/admin/src/operations/groups.rs returns `None` if the disk's host
is the one that is named, so a single disk is forced.

Remedy: In that case send the force for each of `with_companions`. `Entry::move_with_group` can
already abort a group's intents in one transaction.
"""
# needs: cores=1 gib=1

from cluster import Cluster
from common import connect, finish, say, write
from etcd_tools import cli, entry, new_disk


def group(c, name):
    root, data = name + "-root", name + "-data"
    guest = [new_disk(c, disk, "h1") for disk in (root, data)]
    c.run("disk", "set", root, data, "--group", name)
    assert [write(n, 0, b"A") for n in guest] == [0, 0]
    return root, data, guest


def force(c, disk, host):
    code, said = cli(c, "disk", "attach", disk, "--host", host, "--force", timeout=20)
    if code:
        say("refused:", said)
    return code == 0


def old_guest_writes_on(c, name, host):
    root, _, guest = group(c, name)
    if not force(c, root, host):
        return False
    errors = [write(n, 0, b"B") for n in guest]
    say(f"forced to {host}: the old guest's writes end with", errors)
    return 0 in errors


def destination_takes_a_disk(c, name, host):
    root, data, guest = group(c, name)
    printed = c.run("disk", "migrate", root, "--to", "h2")
    twin = [connect(printed["nbd"]), connect(printed["group"][data]["nbd"])]
    if not force(c, root, host):
        return False
    errors = [write(n, 0, b"B") for n in twin]
    hosts = [entry(c, disk)["attachment"]["host"] for disk in (root, data)]
    say(
        f"forced to {host} in a migration: the destination's writes end with {errors}, the source's with",
        [write(n, 0, b"C") for n in guest],
        "and the disks are on",
        hosts,
    )
    return 0 in errors or len(set(hosts)) > 1


with Cluster(hosts=3, flash_size="64M") as c:
    assert not old_guest_writes_on(c, "a", "h3") and not destination_takes_a_disk(c, "b", "h3")
    bugs = [old_guest_writes_on(c, "c", "h1"), destination_takes_a_disk(c, "d", "h1")]
finish(
    any(bugs),
    "after a force on the group's own host, the guest that was forced out still has writes acknowledged on the group's other disk",
)
