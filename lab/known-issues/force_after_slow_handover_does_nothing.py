"""A migration's source stalls for 0.7 s at the switch-over, so the destination takes the disk
without it. Nobody has forced anything. For the next five minutes `disk attach --force` at the
destination exits with 0, prints the old addresses, and shuts nobody out. The guest that was to be
forced out goes on writing, beside whoever is given the disk next.

Promise: front-ends.md, Addresses: "`disk attach --force` ends the present attachment even if that
is on the same host, and prints new addresses". None of its three exceptions applies, since no
"forced attach or a fail-over has given the disk to that host".

Cause: `move_attachment` in crates/protocol/src/migration/destination.rs notes a `last_force`
whenever the source has not handed the disk over itself.

Remedy: Note it only while the source is without its lease, or have the command say that it has kept
the attachment. Or document a fourth case.
"""
# needs: cores=1 gib=1

import threading
import time

from cluster import Cluster
from common import connect, finish, say, write
from etcd_tools import cli, new_disk


def old_guest_writes_on(c, disk, stall):
    assert write(new_disk(c, disk, "h1"), 0, b"A") == 0
    address = c.run("disk", "migrate", disk, "--to", "h2")["nbd"]
    guest = connect(address)
    if stall:
        c.pause("h1")
        threading.Timer(stall, c.resume, ["h1"]).start()
    assert write(guest, 0, b"B") == 0
    c.run("disk", "migrate", disk, "--finish")
    time.sleep(10)
    code, said = cli(c, "disk", "attach", disk, "--host", "h2", "--force")
    error = write(guest, 0, b"C")
    say(
        f"after a stall of {stall} s, the force exits with {code}, prints {'the old' if address in said else 'another'} address, and the old guest's write ends with {error}"
    )
    return code == 0 and error == 0


with Cluster(hosts=3, flash_size="64M") as c:
    assert not old_guest_writes_on(c, "control", stall=0)
    bug = old_guest_writes_on(c, "d", stall=0.7)
finish(
    bug,
    "`attach --force` exited with 0, and the guest that it was to shut out still has its writes acknowledged",
)
