"""One volume stalls, and 130 drains wait for it at its host. A drain of another disk on that host,
whose array is well, then times out. The control has 100 drains. Before waiting drains were limited,
it took about 256.

Breaks: API1, since a healthy disk's commands fail.

Cause: `DRAINS` (crates/admin/src/api/routes.rs) has 128 places for a whole host. A request keeps
its place for as long as it waits, so the turn of the others never comes.

Remedy: Limit the places of each disk, or have a request give its place up after some seconds.
"""
# needs: cores=1 gib=1

import time

from admin_api import Api
from cluster import Cluster
from common import M, attach, connect, finish, say, tgt, write
from etcd_tools import cli, new_disk


def fails(count):
    with Cluster(hosts=3, flash_size="64M", polling="never", set="hold=1h") as c:
        with open(c.dir / "lun", "wb") as lun:
            lun.truncate(128 * M)
        with tgt(c.dir / "lun") as target:
            c.run(
                "disk",
                "add",
                "well",
                "--volume",
                f"{target}1",
                "--size",
                "16M",
                "--allow-preempt-without-abort",
            )
            well = connect(attach(c, "h1", disk="well"))
            assert write(new_disk(c, "d", "h1"), 0, b"A") == 0
            c.pause("array")
            for n in range(count):
                status, answer = Api(c, c.hosts[1 + n % 2]).op(
                    "disk drain", wait="0", name="d", timeout="2m"
                )
                assert status == 202, answer
            time.sleep(3)
            assert write(well, 0, b"A") == 0
            code, said = cli(c, "disk", "drain", "well", timeout=20)
            say(count, said)
            return code != 0


assert not fails(100), "the control failed"
finish(fails(130), "drains that wait for one volume keep a healthy disk from being drained")
