"""A disk has been given the serial number `data-1`, as in the manual's example. A new disk that is
named `data-1` gets the same one, so a guest with both has one /dev/disk/by-id link for two disks.

Promise: docs/front-ends.md, Serial numbers: "If another disk already has that serial number, a new
disk gets the first 11 bytes and a checksum of its whole name."

Cause: `ensure_own_serial` (crates/admin/src/operations/serial.rs) looks for a clash only if the
name has 20 bytes or more.

Remedy: look for every name.
"""
# needs: cores=1 gib=1

from cluster import Cluster, CommandError
from common import finish, say, show


def clashes(c, old, serial):
    c.run("disk", "create", old, "--size", "16M")
    c.run("disk", "set", old, "--serial", serial)
    try:
        c.run("disk", "create", serial, "--size", "16M")
    except CommandError:
        return False
    serials = [show(c, disk)["serial"] for disk in (old, serial)]
    say(serials)
    return serials[0] == serials[1]


with Cluster(hosts=2, flash_size="64M") as c:
    assert not clashes(c, "a", "a-name-of-20-bytes-1")
    bug = clashes(c, "b", "data-1")
finish(bug, "a new disk got another's serial number")
