"""A host is stopped, and its drive is reused for a little raw ciphertext but stays in its config. The
next start writes over that. In the controls the drive gets ext4, cramfs or gzip, and is left alone.

Cause: 16 KiB of dense data at the drive's start look like rot, and the drive's other superblock is
intact. See journal/bugs/flash-overwrites-another-users-drive.md.

Remedy: none. Data that has no signature cannot be told from rot.
"""
# needs: cores=1 gib=1

import random
import subprocess

from arrays import start_anyway
from cluster import Cluster
from common import finish, wait


def is_overwritten(kind):
    with Cluster(hosts=3, flash_size="64M") as c:
        c.kill("h1")
        files, image = c.dir / "files", c.dir / "image"
        files.mkdir()
        (files / "data").write_bytes(random.Random(1).randbytes(17702))
        tools = {
            "ext4": ["mkfs.ext4", "-qd", files, image, "8M"],
            "cramfs": ["mkfs.cramfs", files, image],
            "gzip": ["tar", "-czf", image, "-C", files, "data"],
            "raw": ["dd", f"if={files}/data", f"of={image}", "count=32", "status=none"],
        }
        subprocess.run(tools[kind], check=True)
        contents = image.read_bytes()
        with open(c.flash("h1"), "r+b") as drive:
            drive.write(contents)
        start_anyway(c, "h1")
        return wait(15, lambda: not c.flash("h1").read_bytes().startswith(contents))


assert not is_overwritten("ext4"), "the control failed"
assert not is_overwritten("cramfs"), "a known signature was overlooked"
assert not is_overwritten("gzip"), "a known signature was overlooked"
finish(is_overwritten("raw"), "the daemon wrote over another user's data")
