"""A libvirt guest has its disk at the address that `disk attach` printed, which front-ends.md and
runbook.md both offer for a hot-plug. It is saved. A tool then writes to the disk, and is
acknowledged. `virsh restore` succeeds, and the stale guest writes over the tool's data. With the
fixed address, the hook refuses the same restore.

Breaks: M8, "It neither migrates nor is restored after anybody else has written to its disk", and
install.md, "It acts on each disk of a guest whose socket is in the host's `socket_dir`".
promises.md admits it as a limit, but known-issues.md lacks it (INS12).

Cause: the hook finds a guest's disks only by fixed addresses (`disks_in` in
crates/tandem/src/libvirt/domain.rs), so a disk at a printed one gets no ticket and no check.

Remedy: take the disk's name from a printed address too, for tickets. Or refuse to restore a guest
that has such a disk.
"""
# needs: seconds=500 cores=2 gib=1

import os
import time

from cluster import Cluster
from common import attach, connect, finish, read, say, wait, write
from libvirt_hosts import DISK, Libvirtd, domain


def overwrites(is_printed):
    with Cluster(hosts=2, flash_size="64M") as c:
        c.run("disk", "create", DISK, "--size", "32M")
        addresses = c.run("disk", "attach", DISK, "--host", "h1")
        socket = os.path.basename(addresses["vhost_user"]) if is_printed else DISK + ".vhost"
        with Libvirtd(c, "h1") as h1:
            xml = domain(
                c,
                edit=lambda it: it.replace("job=churn", "job=count").replace(
                    DISK + ".vhost", socket
                ),
            )
            started = h1.virsh(f"create {xml}")
            assert started[0], started
            assert wait(
                200, lambda: "progress 3" in (h1.root / "run/console").read_text(errors="replace")
            )
            saved = h1.virsh("save example /run/saved")
            assert saved[0], saved
            tool = connect(addresses["nbd"])
            assert write(tool, 0, b"T", 512) == 0
            tool.close()
            time.sleep(1)
            restored = h1.virsh("restore /run/saved")
            say("printed:" if is_printed else "fixed:", restored)
            tool = connect(attach(c, "h1", disk=DISK))
            changed = wait(20 if restored[0] else 2, lambda: read(tool, 0, 512) != (0, b"T" * 512))
            say("the sector now begins with", read(tool, 0, 512)[1][:4])
            return changed


assert not overwrites(False)
finish(
    overwrites(True),
    "libvirt restored a guest whose disk somebody else had written to, and it overwrote that write",
)
