"""An NBD guest has migrated from h1 to h2 and runs there. It has only read so far, so its disk is
still attached to h1. Then h1 dies.

`host failover h1`, without --force, gives the disk to a third host if h2's daemon stalls for 0.9 s
as the command begins, or if h2 has been taken out of service, as the next host of a wave of
maintenance is. The guest, whose own host is alive and keeps its lease, gets I/O errors from then
on.

Promise: runbook.md, TandemHostDown: "a disk that was migrating goes to its destination", and
"`--to` sends all of the disks to one host, except those that were migrating". Also D1. A host is to
count as silent only after a whole second in which nobody hears it and it renews no lease.

Cause: `choose_hosts` in crates/admin/src/operations/failover.rs honours an intent only if its host
is among `heirs`. Those are the hosts that are in service, and that answered one survey within 750
ms.

Remedy: Send the disk to its destination, in service or not, unless `judge_silence` finds that host
silent too. Or report the disk, and leave it.
"""
# needs: cores=1 gib=1

import threading

from cluster import Cluster
from common import K, connect, finish, read, say, within, write
from etcd_tools import cli, entry, new_disk


def guest_loses_its_disk(trigger):
    with Cluster(hosts=5, flash_size="64M") as c:
        assert write(new_disk(c, "d", "h1"), 0, b"A") == 0
        guest = connect(c.run("disk", "migrate", "d", "--to", "h2")["nbd"])
        assert read(guest, 0) == (0, b"A" * 4 * K)
        if trigger == "out of service":
            say(cli(c, "host", "evacuate", "h2", timeout=10)[1])
        c.kill("h1")
        if trigger == "stalled":
            c.pause("h2")
            threading.Timer(0.88, c.resume, ["h2"]).start()
        code, _ = cli(c, "host", "failover", "h1", timeout=30)
        error = within(15, write, guest, 0, b"B")
        say(
            f"destination {trigger}: exit {code}, the disk is on {entry(c)['attachment']['host']}, and the guest's write on h2 ends with {error}"
        )
        return error != 0


assert not guest_loses_its_disk("well")
finish(
    any([guest_loses_its_disk("stalled"), guest_loses_its_disk("out of service")]),
    "the fail-over of a migration's source took the disk from the guest that runs on its live destination",
)
