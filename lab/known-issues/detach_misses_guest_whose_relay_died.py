"""A host's relay is killed. Until a running vhost-user guest's QEMU has reconnected, a plain `disk
detach` succeeds, and the guest loses its disk. Its sockets go too, so it hangs. The window is
QEMU's `reconnect` time, here 5 s. A second QEMU is refused in the same window, so the daemon does
know of the guest.

Promise: docs/front-ends.md: `disk detach` refuses under a client, and "a process that was connected
before the restart counts until it connects again or exits". A QEMU keeps its attachment "while it
has yet to reconnect after a restart of the daemon or the relay".

Cause: `next_client_count` (crates/frontend/src/frontends/attendance.rs) and `end_attachments`
(exports.rs) count only the NBD absentees (`count_nbd`).

Remedy: count every absent QEMU, as `is_in_use` does.
"""
# needs: cores=1 gib=1

import os
import time

from cluster import Cluster, CommandError
from common import finish, say, wait
from shell_guest import Guest, vhost
from vmm import relays


def detaches(c):
    try:
        c.run("disk", "detach", "d")
        return True
    except CommandError as refusal:
        say(refusal)
        return False


with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", "d", "--size", "64M")
    path = c.run("disk", "attach", "d", "--host", "h1")["vhost_user"]
    with Guest(c, "guest", vhost(path).replace("reconnect=1", "reconnect=5")) as g:
        g.booted()
        assert g.disk_works() and not detaches(c)
        say("control: detach refuses under the guest")
        [relay] = relays(c, "h1")
        os.kill(relay, 9)
        time.sleep(0.3)
        assert g.disk_works(40)
        say("control: the guest outlives its relay")
        [relay] = wait(10, lambda: relays(c, "h1"))
        os.kill(relay, 9)
        time.sleep(0.3)
        is_detached = detaches(c)
        say("detached:", is_detached, "- the guest's disk works:", g.disk_works(20))
finish(is_detached, "a detach without --force took the disk from a running guest")
