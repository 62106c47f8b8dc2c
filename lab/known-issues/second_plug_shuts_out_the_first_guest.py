"""Two running guests hot-plug one `--shared` disk over NBD, each after its own `disk attach
--guest`. Both work. At the daemon's next restart, however clean, the first guest loses the disk for
good. It gets I/O errors if this host has an earlier attachment of the disk on record, as here. By
the code, it would otherwise hang.

Promise: docs/front-ends.md, Addresses: `--guest` "admits the one QEMU whose -name is GUEST, also
across restarts of the daemon". When the daemon restarts, "the guest only waits". docs/promises.md:
"A request fails only if it is invalid, if its attachment has moved, or if every copy of its data is
damaged."

Cause: an offer's record has room for one admitted process, and `OfferLog::admit`
(crates/frontend/src/offer_log/mod.rs) replaces it. `stamp_by_age` in frontends/gate.rs then judges
the first guest by its age when it reconnects, although the same record lists it as a client of this
attachment.

Remedy: keep a set of admitted processes, or admit any process that the attachment's attendance
lists.
"""
# needs: cores=1 gib=1

import signal

from cluster import Cluster, CommandError
from common import attach, finish, say, wait
from shell_guest import Guest


def plug(c, name, g):
    c.run("disk", "attach", "d", "--host", "h1", "--guest", name)
    server = {"type": "unix", "path": str(c.dir / "sockets/h1/d.nbd")}
    assert (
        g.qmp(
            "blockdev-add",
            **{
                "driver": "nbd",
                "node-name": "t",
                "server": server,
                "export": "d",
                "reconnect-delay": 3600,
            },
        )
        == {}
    )
    assert g.qmp("device_add", driver="virtio-blk-pci", drive="t", id="disk") == {}
    assert wait(60, lambda: g.sh("test -b /dev/vdb && echo there") == "there") and g.disk_works(
        disk="vdb"
    )


def restart(c):
    c._signal("h1", signal.SIGTERM)
    assert not c.alive("h1", wait=30)
    c.start("h1")
    attach(c, "h1")


with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", "d", "--size", "64M")
    c.run("disk", "set", "d", "--shared")
    root, machine = (
        "-blockdev driver=null-co,node-name=root,read-zeroes=on -device virtio-blk-pci,drive=root",
        "-accel tcg -machine pc",
    )
    with (
        Guest(c, "a", f"-name a {root}", machine=machine) as a,
        Guest(c, "b", f"-name b {root}", machine=machine) as b,
    ):
        a.booted()
        b.booted()
        # The disk has been here before, which turns the hang into errors.
        attach(c, "h1")
        for host in "h2", "h1":
            c.run("disk", "migrate", "d", "--to", host)
            c.run("disk", "migrate", "d", "--finish")
        plug(c, "a", a)
        restart(c)
        assert a.disk_works(40, "vdb")
        say("control: alone, the first guest keeps the disk through a restart")
        try:
            plug(c, "b", b)
        except CommandError as refusal:
            say("the second guest was refused:", refusal)
        assert a.disk_works(disk="vdb")
        restart(c)
        said = a.sh("dd if=/dev/zero of=/dev/vdb bs=4k count=1 oflag=direct", 40)
        say("the first guest's write after the next restart:", said)
finish(
    "1+0 records out" not in (said or ""),
    "a restart of the daemon took a shared disk from the guest that had hot-plugged it first",
)
