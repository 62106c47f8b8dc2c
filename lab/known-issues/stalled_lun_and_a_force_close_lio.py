"""On LIO, one LUN's drive stalls, and its host's other disks go on. The operator then takes a
healthy disk from that host with `attach --force`. From then on neither portal takes any login, from
any host, for as long as the stall lasts. The host's other healthy disks lose their sessions, so
their misses wait, and a third host cannot open a disk that has nothing to do with either. It needs
the guest tools. A clean restart of the first host's daemon has the same effect, since its logins
end both old sessions. In the control the disk is migrated instead.

That breaks SAN2 and A14 ("A LUN that stalls ... holds up no other"), DAT15, and SAN7 ("no guest
waits" for the ending of sessions). docs/promises.md excepts only `fileio` and seven stalled LUNs.
This is `iblock`, and one.

Cause: LIO takes no login at a portal while it ends a session there that has a stalled command, as
`Pair::keep_ready` knows. After one `array_deadline` the stalled LUN has such a command in both of
its host's sessions. `Endings::end` (crates/array/src/iscsi/ending.rs) gives up on the first portal
when that falls silent, "and tries the others all the same", which closes the second too.

Remedy: After an ending has met silence at one portal, end nothing at the last one that works until
the first takes logins again. Leave a host that is alive to end its own sessions.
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

        if step == "force":
            attach(c, "h2", "--force", disk="moved")
        elif step == "restart":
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
    not all([do_the_others_work("force"), do_the_others_work("restart")]),
    "with one LUN stalled, a force or a restart closed the target to every host's logins, and stopped healthy disks",
)
