"""A disk is set `--read-only` under a running NBD guest, which goes on reading it. At the daemon's
next restart, however clean, all of that guest's reads hang. They stay so until the disk is made
writable again. The guest is packaging/libvirt/domain-nbd.xml's. QEMU 7.2 and 10.0 are alike.

Promise: docs/front-ends.md, When the daemon restarts: "The addresses stay the same, and the guest
only waits. Over NBD, QEMU sends its unanswered requests again." docs/changing-a-disk.md says that
`--read-only` works on a disk that is in use, and fails only writes, trims and write-zeroes.

Cause: the handshake (crates/frontend/src/nbd/handshake.rs) gives NBD_FLAG_READ_ONLY to every
connection, also to that of a QEMU which is only coming back. A node that QEMU has opened for
writing, without `auto-read-only`, hangs up on such an export and tries again without end.

Remedy: leave the flag out for a process that the offer's record lists as a client from before the
setting. Its writes still get EPERM.
"""
# needs: cores=1 gib=1

import signal
from urllib.parse import parse_qs, urlsplit

from cluster import Cluster
from common import attach, brief, connect, finish, read, say
from shell_guest import Guest


def reads(g):
    return "1+0 records out" in (
        g.sh("dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct", 45) or ""
    )


def restart(c):
    c._signal("h1", signal.SIGTERM)
    assert not c.alive("h1", wait=30)
    c.start("h1")
    n = connect(attach(c, "h1"))
    assert read(n, 0)[0] == 0
    n.close()


with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", "d", "--size", "64M")
    path = parse_qs(urlsplit(attach(c, "h1")).query)["socket"][0]
    disk = f"-blockdev driver=nbd,node-name=t,server.type=unix,server.path={path},export=d,reconnect-delay=3600,discard=unmap -device virtio-blk-pci,drive=t,write-cache=off"
    with Guest(c, "guest", disk) as g:
        g.booted()
        restart(c)
        assert reads(g)
        say("control: the guest reads after a restart")
        c.run("disk", "set", "d", "--read-only")
        assert reads(g)
        say("control: it reads the read-only disk")
        restart(c)
        works = reads(g)
        say("after another restart it reads:", works, "- `disk show` says:", brief(c)["detail"])
finish(
    not works, "45 s after the daemon was back, the guest still could not read its read-only disk"
)
