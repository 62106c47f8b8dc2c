"""A daemon crashes under an idle NBD guest, and its disk is taken by force and written to
elsewhere. The old QEMU lives on. The disk later comes back to the old host, and is detached there
in the ordinary way. That makes the host forget the old guest. `disk attach --guest` then admits it,
and its next write lands on its successor's. The host also reports that its old QEMU has gone, so a
QEMU with `-incoming` is no longer refused.

Promise: docs/front-ends.md, Addresses: `--guest` "refuses a QEMU that still had the disk when an
earlier attachment ended", and "A stale guest gets I/O errors".

Cause: `end_attachments` (crates/frontend/src/frontends/exports.rs) looks only at the last
attachment's absentees, and `close` then forgets the records of all attachments. An idle NBD guest
has no connection after a restart, so its record was the only sign of it. `close_expired` knows
that, and asks `with_live_qemu`.

Remedy: have `close` keep each record that has a live QEMU.
"""
# needs: cores=1 gib=1

from cluster import Cluster, CommandError
from common import attach, connect, finish, read, say, write
from shell_guest import Guest


def name_old_guest(c):
    try:
        attach(c, "h1", "--guest", "old")
        return True
    except CommandError as refusal:
        say(str(refusal).splitlines()[-1])
        return False


with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", "d", "--size", "64M")
    attach(c, "h1")
    disk = f"-drive id=disk,if=none,format=raw,file=nbd+unix:///d?socket={c.dir}/sockets/h1/d.nbd,file.reconnect-delay=3600 -device virtio-blk-pci,drive=disk,write-cache=off"
    with Guest(c, "old", f"-name old {disk}") as old:
        old.booted()
        assert old.disk_works()
        c.kill("h1")
        heir = connect(attach(c, "h2", "--force"))
        assert write(heir, 0, b"N") == 0
        heir.close()
        c.start("h1")
        c.run("disk", "detach", "d")
        assert not name_old_guest(c)
        say("control: the disk is back at h1, and the old guest is refused")

        c.run("disk", "detach", "d")
        say(
            "after a detach at h1, it is admitted:",
            name_old_guest(c),
            "and its write succeeds:",
            old.disk_works(),
        )
        found = read(connect(attach(c, "h1")), 0)[1][:1]
finish(
    found != b"N",
    f"a guest that was forced out has put {found} over its successor's acknowledged write",
)
