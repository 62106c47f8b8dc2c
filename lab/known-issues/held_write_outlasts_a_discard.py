"""A TCP proxy before LIO holds the write by which `disk remove --discard` raises the copy of the
fence. The command is killed, and repeated. Another cluster recovers the disk and removes it, which
gives the LUN back. It then gets a larger disk, which is written, removed and added again. The old
sector lands in that disk's data. The control holds the same write of a plain `disk remove`.

Cause: no entry lists that command's session, so nothing ends it before the LUN is given back.

Remedy: list it, as a plain removal does. See journal/bugs/cut-off-add-writes-in-a-larger-disk.md.
"""
# needs: seconds=400 cores=1 gib=1

import tempfile
from pathlib import Path

from arrays import begin
from cluster import Cluster
from common import K, M, attach, connect, finish, read, say, wait, write
from held_writes import HoldingPortal
from luns import lio

FENCE, PLACE = b"TNDMFNC1", (8 + 64) * M  # The smaller disk has its copy after its journal.


def recover_and_remove(uri, disk):
    with Cluster(hosts=2, flash_size="64M", polling="never") as c:
        c.run("disk", "add", disk, "--volume", uri, "--size", "8M", "--recover", timeout=120)
        c.run("recover", "--yes", "--accept-loss", disk, timeout=120)
        attach(c, "h1", "--accept-loss", disk=disk, timeout=120)
        c.run("disk", "detach", disk, "--force", timeout=120)
        c.run("disk", "remove", disk, timeout=120)


def last_read(c, uri, lun, disk, *removal_flags):
    def on_lun():
        with lun.open("rb") as file:
            file.seek(PLACE)
            return file.read(len(FENCE))

    def add(size):
        c.run("disk", "add", disk, "--volume", uri, "--size", size, timeout=120)

    def write_and_detach(offset):
        assert write(connect(attach(c, "h1", disk=disk, timeout=120)), offset, b"N") == 0
        c.run("disk", "detach", disk, "--force", timeout=120)

    proxy = HoldingPortal(portal := uri.split("/")[2])
    uri = uri.replace(portal, proxy.portal)
    add("8M")
    write_and_detach(0)
    assert on_lun() == FENCE
    proxy.is_wanted = lambda data: data.startswith(FENCE) and not proxy.is_holding.is_set()
    command = begin(c, "disk", "remove", disk, *removal_flags)
    assert proxy.is_holding.wait(60)
    command.kill()
    c.run("disk", "remove", disk, *removal_flags, timeout=120)
    if removal_flags:  # The LUN is still reserved.
        recover_and_remove(uri, disk)

    add("80M")
    write_and_detach(PLACE)
    c.run("disk", "remove", disk, timeout=120)
    add("80M")  # This takes the unit attention that would have failed the held write.
    assert on_lun() == b"N" * len(FENCE)
    proxy.deliver()
    wait(10, lambda: on_lun() == FENCE)
    error, data = read(connect(attach(c, "h2", disk=disk, timeout=120)), PLACE)
    assert error == 0
    say(disk, "reads", data[: len(FENCE)])
    return data


with tempfile.TemporaryDirectory(dir="/dev/shm") as tmp:
    folder = Path(tmp) / "lio"
    cluster = Cluster(hosts=2, flash_size="64M", polling="never")
    with lio(folder, 3, 145 * M) as (luns, _), cluster as c:
        control = last_read(c, luns[1][1], folder / "lun-2.raw", "control")
        assert control == b"N" * 4 * K, "the control failed"
        data = last_read(c, luns[2][1], folder / "lun-3.raw", "discarded", "--discard")
finish(data.startswith(FENCE), "a discard's held write replaced a later disk's acknowledged data")
