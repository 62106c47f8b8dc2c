"""A LUN holds a disk of 128 MiB, whose contents state no size and have only zeros after the first
MiB. `disk add --size 32M` is accepted, and the guest gets a shorter disk. No byte is lost. In the
control the contents are ext4, and the command is refused.

Cause: such contents look the same as ones that end at that size.

Remedy: none is known, short of refusing a LUN that is much larger than its disk.
"""
# needs: cores=1 gib=1

import os
import subprocess

from arrays import Tgt, cli
from cluster import Cluster
from common import M, finish, say


def is_accepted(has_file_system):
    with Cluster(hosts=2, flash_size="64M") as c:
        lun = c.dir / "lun"
        lun.write_bytes(b"A" * M)
        os.truncate(lun, 193 * M)
        if has_file_system:
            subprocess.run(["mkfs.ext4", "-qF", lun, "128M"], check=True)
        with Tgt(lun) as san:
            code, said = cli(
                c,
                "disk",
                "add",
                "d",
                "--volume",
                san.uri(),
                "--size",
                "32M",
                "--allow-preempt-without-abort",
            )
            say(code, said)
            return code == 0


assert not is_accepted(True), "the control failed"
finish(is_accepted(False), "`disk add` made a disk of a quarter of its contents' size")
