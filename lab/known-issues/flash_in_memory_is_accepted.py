"""A config has kept its `[array]` section, and has its hosts' flash on tmpfs. A disk on a real LUN
acknowledges writes from that flash. A power cut, which here empties the flash files, then loses
them. In the control the files are kept.

Cause: that section marks a config as a test's, for which flash in memory gets only a warning. A RAM
disk is not noticed in any config, but this script does not try one.

Remedy: let only disks on the test array count copies in memory.
"""
# needs: cores=1 gib=1

import subprocess

from arrays import Tgt, sparse
from cluster import Cluster
from common import K, M, attach, brief, connect, finish, read, say, show, wait, write


def survives(is_power_cut):
    with (
        Cluster(hosts=2, flash_size="64M", set="hold=1h") as c,
        Tgt(sparse(c.dir / "lun", 100 * M)) as san,
    ):
        assert subprocess.check_output(["stat", "-fc", "%T", c.flash("h1")]) == b"tmpfs\n"
        c.run(
            "disk",
            "add",
            "d",
            "--volume",
            san.uri(),
            "--size",
            "32M",
            "--allow-preempt-without-abort",
        )
        guest = connect(attach(c, "h1"))
        assert wait(20, lambda: show(c)["state"] == "write-back")
        assert all(write(guest, at, b"A") == 0 for at in range(0, 64 * K, 4 * K))
        c.kill(*c.hosts)
        for host in c.hosts:
            if is_power_cut:
                c.flash(host).unlink()
            c.start(host)
        assert wait(60, lambda: show(c)["state"] in ("lost", "write-back"))
        say(brief(c))
        return show(c)["state"] != "lost" and read(connect(attach(c, "h1")), 0, 64 * K) == (
            0,
            b"A" * 64 * K,
        )


assert survives(False), "the control failed"
finish(
    not survives(True),
    "writes to a LUN were acknowledged from flash in memory, and a power cut lost them",
)
