"""On LIO, one LUN's drive stalls, and its host's other disks go on. That host's daemon is then
restarted. From then on neither portal takes a login from any host, for as long as the stall lasts.
The host's healthy disks wait, and a third host cannot open another. A force no longer does this.

Cause: the new daemon logs in under its two fixed names, and LIO holds each portal until the old
session's stalled command has ended. See journal/bugs/stalled-lun-and-a-force-close-lio.md.

Remedy: log in under further ISIDs, once every taker knows to end those.
"""
# needs: seconds=700 cores=1 gib=1

import time

from arrays import cli
from cluster import Cluster
from common import K, M, attach, brief, connect, fill, finish, read, say, within
from host_drives import stop
from luns import lio


def do_the_others_work(step):
    with (
        Cluster(hosts=3, flash_size="32M", polling="never") as c,
        lio(c.dir / "lio", 4, 73 * M) as (luns, drive),
    ):
        for disk, lun in zip(["stalled", "moved", "neighbour", "stranger"], luns):
            c.run("disk", "add", disk, *lun, "--size", "8M", timeout=120)
        guests = {
            disk: connect(attach(c, "h1", disk=disk)) for disk in ["stalled", "moved", "neighbour"]
        }
        for guest in guests.values():
            fill(guest, 1, b"A")
        drive.set("hang")
        cli(c, "disk", "drain", "stalled", timeout=20)
        assert within(20, read, guests["neighbour"], 2 * M) == (0, bytes(4 * K))

        if step == "restart":
            stop(c, "h1")
            c.start("h1")
        else:
            c.run("disk", "migrate", "moved", "--to", "h2")
            c.run("disk", "migrate", "moved", "--finish")
        time.sleep(20)
        is_read = within(30, read, guests["neighbour"], 4 * M) == (0, bytes(4 * K))
        is_opened = cli(c, "disk", "attach", "stranger", "--host", "h3", timeout=30)[0] == 0
        say(
            f"after a {step}, the neighbour reads: {is_read}, a third host opens another disk: {is_opened}.",
            brief(c, "stranger")["detail"],
        )
        drive.set("ok")
        assert within(60, read, guests["neighbour"], 6 * M), "the end of the stall did not help"
        return is_read and is_opened


assert do_the_others_work("migration"), "the control failed"
finish(
    not do_the_others_work("restart"),
    "with one LUN stalled, a restart closed the target to every host's logins, and stopped healthy disks",
)
