"""Every host loses power while a guest writes. One drive comes back with one 4 KiB page that cannot
be read: the page of its ledger that was written last. All of its records are intact, and its host's
other drive has the whole ledger. The host calls the drive an older copy of itself, and does not use
it. The disk then waits for ever, although every host and every drive is back, until an operator
gives the drive up with `--force`. In the control that page is readable, and another page of the
ledger is not.

That breaks F16 ("One bad sector of flash costs neither a write nor the device"; 4 KiB is one
physical sector of most drives) and DAT14 (after a power cut, all disks serve again by themselves
once all hosts are back).

Cause: With sectors of 512 bytes, one page has both copies of up to four frames.
`Roster::standing_at` (crates/protocol/src/roster.rs) says `Old` whenever the last frame that could
be read is below the other drive's `has`, and `Roster::standing` (ledger/stored.rs) ignores
`may_lack_frames`. An old drive counts as missing until the disks have opened, and they wait for it.

Remedy: Put a frame's two copies in different pages. Or do not call a drive old if unreadable
sectors follow its last frame.
"""
# needs: cores=1 gib=1

import struct
import time

from cluster import Cluster
from common import FaultyFile, K, attach, brief, connect, finish, read, say, within, write
from host_drives import drives, geometry


class BadPage(FaultyFile):
    """`badread` fails the reads that touch the 4 KiB from `at` on."""

    BAD_BYTES = 4096


def frames(path):
    """The offsets of each frame's two copies, oldest first."""
    start, data, found = geometry(path)[0], path.read_bytes(), {}
    for at in range(start, len(data), 512):
        if data[at : at + 4] == b"TDL1":
            found.setdefault(struct.unpack_from("<Q", data, at + 24)[0], []).append(at)
    return [found[serial] for serial in sorted(found)]


def serves_again(is_last_page):
    with Cluster(hosts=3, drives=2, flash_size="32M", polling="never", set="hold=1h") as c:
        c.run("disk", "create", "d", "--size", "64M")
        n, drive = connect(uri := attach(c, "h1")), c.flash("h1")
        for _ in range(
            200
        ):  # The power fails when the last page has two frames or more, as it does most of the time.
            assert write(n, 0, b"A") == 0
            time.sleep(0.1)
            c.pause("h1")
            pages = [at // 4096 * 4096 for copies in frames(drive) for at in copies]
            if pages[-4] == pages[-1] > pages[0] + 8192:
                break
            c.resume("h1")
        c.kill(*c.hosts)
        with BadPage(drive) as faulty:
            faulty.set("badread", pages[-1] + (0 if is_last_page else 256 * K))
            for host in c.hosts:
                c.start(host)
            got = within(45, read, connect(uri), 0)
            say(
                "the read gives",
                got and got[1][:1],
                "and the disk says",
                brief(c)["state"],
                brief(c)["detail"],
                [(d["state"], d["detail"]) for d in drives(c, "h1")],
            )
            return got == (0, b"A" * 4096)


assert serves_again(False), "the control failed"
finish(
    not serves_again(True),
    "after a power cut, one unreadable page of one drive's ledger keeps a disk waiting for an operator",
)
