"""A host starts without its flash, and serves a disk whose LUN then goes for good. The flash
appears, and the daemon does not restart to use it. In the control the LUN stays.

Cause: the restart is put off while a served volume does not answer, since it could stop a guest
that still runs. See journal/bugs/late-flash-is-never-opened.md.

Remedy: take the flash up without a restart.
"""
# needs: cores=1 gib=1

import os

from arrays import Tgt, sparse
from cluster import Cluster
from commands import add_lun
from common import M, attach, connect, finish, log, say, write
from host_drives import all_work, stop, unplug


def stays_without_flash(loses_volume):
    with Cluster(hosts=3, flash_size="64M") as c, Tgt(sparse(c.dir / "lun", 81 * M)) as san:
        stop(c, "h1")
        unplug(c.flash("h1"))
        c.start("h1")
        add_lun(c, san.uri(), "16M")
        assert write(connect(attach(c, "h1")), 0, b"A") == 0
        if loses_volume:
            san.stop()
        os.rename(f"{c.flash('h1')}.away", c.flash("h1"))
        stays = c.alive("h1", wait=30) and not all_work(c, "h1", 1)
        say([line for line in log(c, "h1").splitlines() if "flash" in line][-1])
        return stays


assert not stays_without_flash(False), "the control failed"
finish(stays_without_flash(True), "one lost volume kept a host from its flash")
