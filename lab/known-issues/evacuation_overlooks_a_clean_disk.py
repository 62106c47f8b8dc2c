"""The fix of `evacuated_host_is_still_needed` (4f726829) holds only for a disk with dirty data. If
the disk is clean, `host evacuate` of its mirror still succeeds at once while the array is away, and
says that the host can be switched off. The owner then dies, the array returns, and the fail-over
waits for the evacuated host. In the control the array stays.

Promise: C8, "After `host evacuate` the host can be switched off", and B6. That commit also took
this case out of promises.md's list of waits.

Cause: a mirror with no record above the watermark is dropped from `holders` in the swap that
replaces it. `host evacuate` (crates/admin/src/operations/maintenance.rs) judges only the entries
that still concern the host, so it never sees the owner's `write_set_sound = false`, although `disk
show` has `underprotected_bytes` null at that moment.

Remedy: have each owner report the witnesses that it still depends on, and let the evacuation wait
for every report that names the host, also when the command is repeated.
"""
# needs: cores=1 gib=1

import time

from arrays import cli
from cluster import Cluster
from commands import detail
from common import attach, brief, connect, finish, say, show, wait, write


def waits(array_is_away):
    with Cluster(hosts=4, racks=2, flash_size="32M", polling="never") as c:
        c.run("disk", "create", "d", "--size", "16M")
        guest = connect(attach(c, "h1"))
        assert write(guest, 0, b"A") == 0
        mirror = next(it for it in show(c)["holders"] if it != "h1")
        c.run("disk", "drain", "d")
        time.sleep(2)
        if array_is_away:
            c.kill("array")
        code, text = cli(c, "host", "evacuate", mirror, timeout=15)
        say(code, text, brief(c))
        if code:
            assert array_is_away
            return False
        c.kill(mirror)
        time.sleep(1)
        c.kill("h1")
        if array_is_away:
            c.start("array")
        code = cli(c, "host", "failover", "h1", timeout=20)[0]
        served = wait(20, lambda: show(c)["state"] in ("write-back", "write-through"))
        say("failover exits with", code, detail(c)[:150])
        return not served


assert not waits(False)
finish(waits(True), "a fail-over of a clean disk waits for a host whose evacuation had succeeded")
