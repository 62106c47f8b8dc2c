"""A running vhost-user guest unloads its disk's driver while its host's daemon is being restarted.
It has no request in flight. From then on every other client's read of that disk waits, for as long
as that QEMU runs.

Breaks: D2, "Every request is answered once faults stop", and F9. front-ends.md says that this wait
"usually takes a moment", and lasts only for a guest that was paused.

Cause: after a restart, others' reads wait until each guest that was running has started its rings
again (`may_repeat_writes` in crates/frontend/src/frontends/attendance.rs), and a device that was
reset meanwhile never does.

Remedy: have the relay say that a device was reset or unplugged, and stop waiting for it.
"""
# needs: seconds=400 cores=1 gib=1

from cluster import Cluster
from common import connect, finish, read, say, show, wait, within
from etcd_tools import stop_cleanly
from shell_guest import Guest, vhost


def read_waits(while_down):
    with Cluster(hosts=2, flash_size="64M") as c:
        c.run("disk", "create", "d", "--size", "16M")
        addresses = c.run("disk", "attach", "d", "--host", "h1")
        with Guest(c, "guest", vhost(addresses["vhost_user"])) as guest:
            guest.booted()
            assert guest.disk_works()

            def unload():
                assert guest.sh("rmmod virtio_blk && echo done") == "done"

            if not while_down:
                unload()
            stop_cleanly(c, "h1")
            if while_down:
                unload()
            c.start("h1")
            assert wait(30, lambda: show(c)["state"] == "write-back")
            backup = c.run("disk", "checkpoint", "d", "--job", "nightly")
            say(
                "a checkpoint's read:",
                "answered" if within(15, read, connect(backup["nbd"]), 0) else "waits",
            )
            answer = within(45, read, connect(addresses["nbd"]), 0)
            say("a tool's read:", "answered" if answer else "waits", "-", show(c).get("detail"))
            assert guest.sh("echo alive") == "alive"
            return not answer


assert not read_waits(False)
finish(
    read_waits(True),
    "a tool's read still waited 45 s after a clean restart, for a running guest that has no request in flight",
)
