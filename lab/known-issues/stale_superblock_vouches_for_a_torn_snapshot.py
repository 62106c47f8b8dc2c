"""The array refuses writes to a disk's superblock. A checkpoint on the array is released, and the
owner's daemon restarts. The new epoch destages past the checkpoint, while the superblock still shows
it as held. `disk add` then takes a snapshot from the middle of that destage without a word.

Cause: Only `keep_checkpoint` waits for the superblock to show a checkpoint's end. A takeover that finds
it released runs no such task, and opens on its witnesses' word if the superblock is refused.

Control: With a superblock that can be written, the torn snapshot is refused.
"""
# needs: cores=1 gib=1

import os
import random
import signal
import time

from arrays import Tgt, WornFile, begin, cli, sparse
from cluster import Cluster
from commands import add_lun
from common import K, M, attach, connect, finish, say, write

PLACES = random.Random(1).sample(range(0, 32 * M, 64 * K), 300)


class SlowFile(WornFile):
    BAD_BYTES = 64 * K

    def reply(self, dev: int, unique: int, err: int, out: bytes) -> None:
        time.sleep(0.005)
        super().reply(dev, unique, err, out)


def is_torn(volume: bytes) -> bool:
    landed = [volume[at] for at in PLACES]
    return landed != sorted(landed, reverse=True)


def adds_a_torn_snapshot(refuses_superblock: bool) -> bool:
    with Cluster(hosts=3, flash_size="64M", set="hold=1h") as c:
        os.link(lun := sparse(c.dir / "lun", 100 * M), backing := c.dir / "backing")
        with SlowFile(lun) as file, Tgt(lun) as san:
            add_lun(c, san.uri(), "32M")
            guest = connect(attach(c, "h1"))
            assert write(guest, PLACES[0], b"1") == 0
            c.run("disk", "checkpoint", "d", "--job", "j", "--to-array")
            assert all(write(guest, at, b"2") == 0 for at in PLACES)
            if refuses_superblock:
                file.set("badwrite", 96 * M - 64 * K)
            c.run("disk", "checkpoint", "d", "--job", "j", "--release")
            c.kill("h1")
            c.start("h1")
            drain, snapshot = begin(c, "disk", "drain", "d", timeout=20), b""
            while not (snapshot and is_torn(snapshot)):
                if drain.poll() is not None:
                    return False
                time.sleep(0.1)
                os.kill(file.pid, signal.SIGSTOP)
                time.sleep(0.01)
                snapshot = backing.read_bytes()
                os.kill(file.pid, signal.SIGCONT)
            drain.kill()
            (copy := c.dir / "copy").write_bytes(snapshot)
            assert san.adm(
                "--mode", "logicalunit", "--op", "new", "--tid", 1, "--lun", 2, "-b", copy
            )
            flags = "--size", "32M", "--allow-preempt-without-abort", "--json"
            status, said = cli(c, "disk", "add", "copy", "--volume", san.uri()[:-1] + "2", *flags)
            assert status == 0 or "torn-copy" in said, said
            say(f"superblock refused: {refuses_superblock}, torn snapshot added: {status == 0}")
            return status == 0


assert not adds_a_torn_snapshot(False), "the control failed"
finish(adds_a_torn_snapshot(True), "a torn snapshot became a disk without --accept-loss")
