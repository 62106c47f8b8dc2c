"""A control plane asks for a drain of each of one host's 270 disks while the array is stalled. No
host is given more than 90 operations, of the 128 that api.md allows, and each is accepted. From
then on that host's admin API is shut to the admin for much of the time: `status` calls the healthy
host unreachable, and an attach of another disk there times out, as would a guest's start or a
migration.

Promise: SEC5 and security.md, The network (callers have connections "apart from the admin's and the
hosts'"); API1 and C3 (any host carries out any command); OBS3; D10 (overload is never taken for
failure).

Cause: Each waiting step keeps one of the owner's 256 places (crates/admin/src/api/listener.rs,
`serve`, MAX_CONNECTIONS), which the admin, the hook, `status` and the call-backs share.
MOST_RUNNING (operation_table.rs) bounds the operations of each asking host, and not those that wait
at one owner.

Remedy: Let a long step answer "not yet" after a few seconds, or refuse waiting steps beyond half of
the places with `unavailable`.
"""
# needs: seconds=300 cores=4 gib=5

import time
from concurrent.futures import ThreadPoolExecutor

from admin_api import Api
from cluster import Cluster
from common import finish, say, within, write
from locks_and_keys import tandem
from nbd import Connection

with Cluster(hosts=3, flash_size="1G", polling="never", set="hold=1h") as c:
    apis, names = [Api(c, host, "control") for host in c.hosts], [f"d{n}" for n in range(270)]

    def make(name):
        apis[2].do("disk create", name=name, size="1M")
        guest = Connection(apis[2].do("disk attach", name=name, host="h1")["nbd"])
        assert write(guest, 0, b"A") == 0
        return guest

    guests = list(ThreadPoolExecutor(8).map(make, names))
    other = make("other")
    time.sleep(2)
    c.pause("array")
    assert all(write(guest, 0, b"B") == 0 for guest in guests)

    def drain(some):
        refused = [
            status
            for n, name in enumerate(some)
            if (status := apis[n % 3].op("disk drain", wait="0", name=name)[0]) != 202
        ]
        time.sleep(3)
        say(len(some), "drains were asked for; refused:", refused)

    def troubles(seconds):
        """How many looks at h1, and repeated attaches there, fail in that time."""
        end, states, codes = time.time() + seconds, [], []
        while time.time() < end:
            states.append(
                next(it["state"] for it in c.run("status")["hosts"] if it["name"] == "h1")
            )
            codes.append(tandem(c, "disk", "attach", "other", "--host", "h1", "--timeout", "4s")[0])
        say(
            "h1 is",
            states,
            "| attaches exit with",
            codes,
            "| a guest's write:",
            within(5, write, other, 0, b"C"),
        )
        return sum(state != "up" for state in states) + sum(map(bool, codes))

    drain(names[:150])
    assert not troubles(8)
    drain(names[150:])
    bug = troubles(22) > 1
finish(bug, "waiting drains keep the admin and every host out of a healthy host's admin API")
