"""A sector that a power cut tore in the read cache stays unreadable, and later makes an idle, drained disk say `lost`.

Guests only read when the site loses power, and the sectors of the fills in flight become unreadable. Every disk opens. A disk is then
written, drains and goes idle. Its owner and mirror are killed and started again, with no further tear. It says `lost` ("unreadable sectors
at h1, h2 may have held the only copy of the last writes"), and needs `--accept-loss`. Nothing is lost. The control tears into noise.

It takes one cut, a later restart of both hosts, and a log that ends within 36 KiB before such a sector on both. That is rare on large
flash. The script looks at the drives to choose the last write. 0.6.0 has it too.

Promise: disks reopen by themselves. promises.md allows a false `lost` only if the cut tore the disk's own last write, or after the loss
of a copy.

Cause: `identify` (holder/recovery.rs) does not read through a segment of fills that was left open, and calls it empty. Nothing doubts
it, so it is reused for a log without a test. `Scan::may_lack_a_record` later finds the old bad sector just past the last record.
Remedy: doubt every segment of fills that has a head and no summary, as `MendTornHead` does for a torn head. Its test mends the sector.
A labelled segment whose head is still an old fill takes the same path in `identify`.
"""

# needs: seconds=120 cores=3 gib=1
import contextlib
import os
import threading
import time

from cluster import Cluster
from common import K, M, attach, connect, finish, read, say, show, wait
from flash_kit import (
    B,
    TearingDrive,
    content,
    cut_the_sites_power,
    hide_block_devices,
    mount_drives,
)


def peek(drive, offset, size):
    fd = os.open(drive.path, os.O_RDONLY)
    try:
        return os.pread(fd, size, offset)
    except OSError:
        return None
    finally:
        os.close(fd)


def state_after_a_restart(how, writes=None):
    with (
        Cluster(hosts=2, flash_size="64M", polling="never", set="hold=1h") as c,
        contextlib.ExitStack() as stack,
    ):
        drives = sum(
            mount_drives(
                c, stack, 1, kind=TearingDrive, prepare=TearingDrive.report_physical_sectors
            ).values(),
            [],
        )
        uris = {}
        for n in range(12):
            c.run("disk", "create", name := f"d{n}", "--size", "8M")
            with open(c.raw(name), "r+b") as volume:
                volume.write(b"v" * 8 * M)
            uris[name] = attach(c, c.hosts[n % 2], disk=name)

        def restart():
            c.kill(*c.hosts)
            for host in c.hosts:
                c.start(host)
            wait(15, lambda: all(show(c, it)["state"] in ("write-back", "lost") for it in uris))
            time.sleep(2)

        guests = [connect(it) for it in uris.values()]
        for guest in guests:
            for n in range(8):
                assert read(guest, M + n * 192 * K)[0] == 0
        time.sleep(2)
        for guest in guests:
            threading.Timer(0.05, read, (guest, 4 * M)).start()
        cut_the_sites_power(c, drives, how)
        assert all(d.torn[0] for d in drives), "the cut tore too little"
        for guest in guests:
            guest.close()
        restart()
        assert {show(c, it)["state"] for it in uris} == {"write-back"}, (
            "the cut alone stopped a disk"
        )

        # The guest happens to stop writing a little short of such a sector. The script only looks, to choose that moment.
        bad = [[at for at in range(0, 16 * M, B) if peek(d, at, 512) is None] for d in drives]
        guest = connect(uris["d0"])
        for count in range(1, writes or 900):
            assert guest.request("write", 0, B, data := content(7, 0, count))[0] == 0

            def is_near(drive, at):
                return (
                    data[:512] in (peek(drive, at - 32 * K, 12 * K) or b"")
                    and peek(drive, at, 512) is None
                )

            if all(any(is_near(d, at) for at in its) for d, its in zip(drives, bad)):
                break
        else:
            assert writes, "the log never came near a torn sector on both hosts"
        guest.close()
        c.run("disk", "drain", "d0")
        time.sleep(6)
        restart()
        view = show(c, "d0")
        say(
            f"{[d.torn[0] for d in drives]} sectors of fills torn into {how}; after {count} writes, a drain and a restart:",
            view["state"],
            view["detail"] or "",
        )
        uri = (
            attach(c, "h1", "--force", "--accept-loss", disk="d0")
            if view["state"] == "lost"
            else uris["d0"]
        )
        assert read(connect(uri), 0) == (0, data), "an acknowledged write is lost"
        c.kill(*c.hosts)
        return view["state"], count


TearingDrive.WINDOW = 0.3
hide_block_devices()
state, count = state_after_a_restart("unreadable")
assert state_after_a_restart("noise", count + 1)[0] == "write-back", "the control failed"
finish(
    state == "lost",
    "an idle, drained disk says `lost`, although no flash was lost and the power cut tore no write of any guest",
)
