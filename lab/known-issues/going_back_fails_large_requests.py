"""A vhost-user guest boots on a host that runs 0.4.0, before the commit. The host then goes back to
0.3.0, as upgrades.md allows. From then on each of the guest's requests of over 32 MiB fails with an
I/O error, although it is within the limits that the device told it. It takes no fault. A Linux
guest sends such requests once `max_sectors_kb` is raised, as a udev rule for large I/O does. A
guest that boots on 0.3.0 is told smaller limits, and the same command works on both releases. (A
live migration to a host of 0.3.0 should do the same. That was not run.)

Promise: UPG1 and upgrades.md, Going back ("Until you commit, any host can go back, with its dirty
data and under its guests"; "Guests on that host see a pause and no error").

Cause: 0.4.0 raised `MAX_SEGMENT_BYTES` (crates/frontend/src/vhost_user/block.rs) from 256 KiB to 1
MiB, and `read_config` offers that in any format. A guest reads it once, at boot. 0.3.0 fails
whatever is over `MAX_REQUEST_BYTES`.

Remedy: until the commit, offer limits whose product is at most 32 MiB (32 buffers of 1 MiB, or the
old ones).
"""
# needs: cores=1 gib=2

import os

from cluster import Cluster
from common import finish, say
from etcd_tools import stop_cleanly
from shell_guest import Guest, vhost

OLD = os.environ["PREVIOUS_TANDEM"]


def large_write_works_after_going_back(boots_on):
    c = Cluster(hosts=3, flash_size="256M")
    c.launches = OLD
    with c:

        def restart(build):
            stop_cleanly(c, "h1")
            c.launches = build
            c.start("h1")
            c.launches = None

        restart(boots_on)
        c.run("disk", "create", "d", "--size", "128M")
        with Guest(
            c,
            "g",
            vhost(c.run("disk", "attach", "d", "--host", "h1")["vhost_user"]),
            memory="524296K",
        ) as g:
            g.booted()
            say(
                "the guest's largest buffer:",
                g.sh(
                    "mkdir /sys; mount -t sysfs s /sys; cd /sys/block/vda/queue; echo 65536 > max_sectors_kb; cat max_segment_size"
                ),
            )

            def works(build):
                restart(build)
                said = g.sh("dd if=/dev/zero of=/dev/vda bs=48M count=2 oflag=direct", 60)
                say("on", "0.3.0:" if build else "0.4.0:", said.split("\n")[0])
                return "2+0 records out" in said

            assert works(None)
            return works(OLD)


assert large_write_works_after_going_back(boots_on=OLD)
finish(
    not large_write_works_after_going_back(boots_on=None),
    "after its host went back to 0.3.0, the guest's valid write failed with an I/O error",
)
