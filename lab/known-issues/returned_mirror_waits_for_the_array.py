"""A disk's mirror is away for a reboot, and the array goes away meanwhile. The mirror returns with
its flash, but the guest gets no answer, to a write or to a read that hits, for as long as the array
is away. If the array goes first (the control), the same disk goes on.

Promise: promises.md, A disk can wait: a disk that has lost its mirror while the array is away waits
until "the array takes writes again, or the old mirror is back". F5, and DAT18: "mirrors can restart
or rotate while the array is away", if every witness answers, as all do here. architecture.md does
mention that too few witnesses cannot stand in, but neither list of waits has it.

Cause: when the last mirror leaves, `FencedVolume::is_news` (crates/protocol/src/owner/array/superblock.rs)
writes a superblock that names the owner alone, even for a disk that nobody uses.
`Witnesses::to_tell` (volume/witnesses.rs) then gives `None`, so the returned mirror stays a
newcomer. With two fault domains every reboot opens this window, and with more, every cut of over a
second between an owner and its peers.

Remedy: keep naming the last full write set as witnesses while the write set is short.
"""
# needs: cores=1 gib=1

import time

from cluster import Cluster
from common import K, M, attach, brief, connect, finish, read, say, within, write


def goes_on(order):
    with Cluster(hosts=2, flash_size="64M", polling="never") as c:
        c.run("disk", "create", "d", "--size", "1G")
        guest = connect(attach(c, "h1"))
        assert write(guest, 0, b"a") == 0
        for name in order:
            c.kill(name)
            time.sleep(2)
        c.start("h2")
        time.sleep(5)
        hit, written = within(10, read, guest, 0), within(30, write, guest, M, b"b")
        say(
            f"{order[0]} went first, and h2 is back: the read gives {hit and hit[0]}, the write {written};",
            brief(c),
        )
        c.start("array")
        assert within(30, read, guest, 0) == (0, b"a" * 4 * K)
        return written == 0


assert goes_on(["array", "h2"])
finish(
    not goes_on(["h2", "array"]),
    "45 s after its old mirror was back, the disk answered neither a write nor a read that hits",
)
