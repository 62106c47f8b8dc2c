"""A host's flash is a file on XFS, and somebody copies it with a plain `cp`. At its next start the
host runs without its intact flash, for as long as the copy is there. The control copies with
`--reflink=never`. It needs xfsprogs, and Linux 6.14 or later.

Cause: `cp` shares the file's blocks, and XFS then no longer writes single sectors of it directly.

Remedy: delete the copy, as `host drive list` advises.
"""
# needs: cores=1 gib=1

import subprocess

from arrays import sparse
from cluster import Cluster
from common import M, finish, say, wait
from host_drives import all_work, drives, stop


def is_left_out(reflink):
    with Cluster(hosts=2, flash_size="64M") as c:
        stop(c, "h1")
        image, top = sparse(c.dir / "image", 320 * M), c.dir / "xfs"
        top.mkdir()
        subprocess.run(["mkfs.xfs", "-q", image], check=True)
        subprocess.run(["mount", "-o", "loop", image, top], check=True)
        try:
            c.flash("h1").unlink()
            c.flash("h1").symlink_to(top / "flash")
            (top / "flash").touch()
            c.start("h1")
            assert wait(20, lambda: all_work(c, "h1", 1))
            stop(c, "h1")
            subprocess.run(["cp", f"--reflink={reflink}", top / "flash", top / "copy"], check=True)
            c.start("h1")
            works = wait(15, lambda: all_work(c, "h1", 1))
            say([(it["state"], it["detail"]) for it in drives(c, "h1")])
            return not works
        finally:
            c.kill("h1")
            subprocess.run(["umount", "--lazy", top])


assert not is_left_out("never"), "the control failed"
finish(is_left_out("auto"), "a host left its intact flash out, because the file has a copy")
