"""An array snapshot is taken under a checkpoint. The disk later moves, and the three hosts that had
it then are evacuated and switched off. The volume is put back to that snapshot, and the operator
follows runbook.md, "A volume has gone back in time". `attach --accept-restore` gives up the log and
ends the attachment, and then waits without end for the three evacuated hosts, although every
present holder is up. With two fault domains, two hosts should do (not run).

Promise: C8 and OWN22 (an evacuated host may be switched off; the exception is an array that was
away), and the runbook's way to accept a roll-back.

Cause: `give_up_log` (crates/protocol/src/takeover/restore.rs) keeps `holders`, so
`Witnesses::to_hear` (volume/witnesses.rs) takes the write set in the snapshot's superblock for the
hosts that last had the disk.

Remedy: clear `holders` in that swap, as `let_go` does, or have the claim that accepts the restore
write the superblock.
"""
# needs: cores=1 gib=1

import subprocess

from cluster import Cluster
from common import attach, connect, fill, finish, read, say
from etcd_tools import cli, entry, new_disk, stop_cleanly


def restore_opens(hosts_off):
    with Cluster(hosts=6, flash_size="64M") as c:

        def copy(a, b):
            return subprocess.run(["cp", a, b], check=True)

        fill(new_disk(c, "d", "h1"), 1, b"A")
        c.run("disk", "checkpoint", "d", "--job", "j", "--to-array")
        copy(c.raw("d"), c.dir / "snap")
        c.run("disk", "checkpoint", "d", "--job", "j", "--release")
        old = [it["host"] for it in entry(c)["write_set"]]
        owner = next(it for it in c.hosts if it not in old)
        n = connect(c.run("disk", "migrate", "d", "--to", owner)["nbd"])
        fill(n, 1, b"B")
        n.close()
        for host in old:
            c.run("host", "evacuate", host)
        c.run("disk", "drain", "d")
        for host in old[:hosts_off]:
            stop_cleanly(c, host)
        c.kill("array")
        copy(c.dir / "snap", c.raw("d"))
        c.start("array")
        code, said = cli(c, "disk", "attach", "d", "--host", owner, "--accept-restore", timeout=25)
        say(hosts_off, "off:", code, said[:170])
        return code == 0 and read(connect(attach(c, owner)), 0)[1][:1] == b"A"


assert restore_opens(hosts_off=2)
finish(
    not restore_opens(hosts_off=3),
    "an accepted restore waits for evacuated hosts that only the snapshot names",
)
