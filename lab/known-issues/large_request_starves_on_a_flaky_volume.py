"""A write-through disk's volume fails one write in five, and takes up to 4 s over half of those
failures. While 64 clients write small blocks within one megabyte, a read of that whole megabyte
waits for several failures in a row. The control is the same load before the volume fails.

Cause: a request that waits for a failed write's lock gives up its place to newer writes. See
journal/bugs/stuck-write-through-stops-destage.md.

Remedy: none is known that also lets writes pass one that fails for good.
"""
# needs: cores=1 gib=1

import errno
import random
import threading
import time

from arrays import Tgt, WornFile, sparse
from cluster import Cluster
from commands import add_lun
from common import K, M, attach, connect, finish, read, within, write
from nbd import Connection


class FlakyFile(WornFile):
    """With set('badwrite'), the guest's first megabyte fails one write in five."""

    # This is asked for each write, and a negative length covers none.
    BAD_BYTES = property(lambda _: M if random.random() < 0.2 else -(1 << 40))

    def reply(self, dev: int, unique: int, err: int, out: bytes) -> None:
        if err == errno.EIO and random.random() < 0.5:
            threading.Timer(random.uniform(0.1, 4), super().reply, (dev, unique, err, out)).start()
        else:
            super().reply(dev, unique, err, out)


def keep_writing(guest: Connection, at: int) -> None:
    while write(guest, at, b"A") is not None:
        pass


def is_a_read_starved(guest: Connection, reads: int) -> bool:
    answers = (within(8, read, guest, 0, M) for _ in range(reads))
    return any(answer is None for answer in answers)


with (
    Cluster(hosts=2, flash_size="64M", polling="never") as c,
    FlakyFile(sparse(c.dir / "lun", 81 * M)) as lun,
    Tgt(lun.path) as san,
):
    add_lun(c, san.uri(), "16M", "--policy", "write-through")
    guest = connect(attach(c, "h1"))
    for at in range(0, 256 * K, 4 * K):
        threading.Thread(target=keep_writing, args=(guest, at), daemon=True).start()
    assert not is_a_read_starved(guest, 20), "the control failed"
    lun.set("badwrite")
    time.sleep(2)
    is_starved = is_a_read_starved(guest, 10)
    lun.set("ok")
    assert within(30, read, guest, 0, M)[0] == 0
finish(is_starved, "on a flaky volume, a read of 1 MiB waited for over 8 s")
