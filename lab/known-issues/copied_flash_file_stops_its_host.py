"""A host's flash is a file on XFS, and somebody copies that file with a plain `cp`, as before an
upgrade. The daemon then refuses to start, even once the copy has been deleted, and says that the
device has sectors of 4,096 bytes. It has not. Its guests wait. Doing as the message says does not
help: with flash_sector_size = 4096 the daemon refuses too, and offers to discard the records. The
control copies with --reflink=never. Needs xfsprogs, installed or unpacked under $EXTRA, and Linux
6.14 or later.

Cause: `cp` shares the file's blocks. For such a file XFS reports its own block size as
stx_dio_offset_align, because smaller direct writes may go through the page cache while a block is
shared. `check_device` in flash/open.rs takes that for the device's sector.

Remedy: If stx_dio_read_offset_align is smaller, the file has only been shared. Say that, and that a
copy made with `cp --reflink=never` will do in its place.
"""
# needs: cores=1 gib=1

import os
import subprocess

from cluster import Cluster, CommandError
from common import M, attach, connect, fill, finish, log, read, say


def run(*a):
    return subprocess.run(list(map(str, a)), capture_output=True, text=True)


def refusal(c):
    try:
        c.start("h1", timeout=10)
    except CommandError:
        return log(c, "h1").strip().splitlines()[-1][-260:]


def is_refused(*flags):
    with Cluster(hosts=3, flash_size="64M", set="hold=1h") as c:
        c.kill("h1")
        image, top = c.dir / "image", c.dir / "xfs"
        top.mkdir()
        open(image, "w").truncate(320 * M)
        assert (
            run(os.environ.get("EXTRA", "") + "/sbin/mkfs.xfs", image).returncode == 0
            and run("mount", "-o", "loop", image, top).returncode == 0
        )
        try:
            os.unlink(c.flash("h1"))
            os.symlink(top / "flash", c.flash("h1"))
            c.start("h1")
            c.run("disk", "create", "d", "--size", "64M")
            uri = attach(c, "h1")
            fill(connect(uri), 2, b"a")
            c.kill("h1")
            assert run("cp", *flags, top / "flash", top / "copy").returncode == 0
            os.unlink(top / "copy")
            if why := refusal(c):
                say(why)
                config = c.dir / "tandem.toml"
                text = config.read_text()
                config.write_text(
                    text.replace("flash_sector_size = 512\n", "").replace(
                        "\nflash = ", "\nflash_sector_size = 4096\nflash = "
                    )
                )
                say("as it advises:", refusal(c))
                config.write_text(text)
                assert run("cp", "--reflink=never", top / "flash", top / "copy").returncode == 0
                os.rename(top / "copy", top / "flash")
                say("on a full copy:", refusal(c) or "it starts")
            if c.alive("h1"):
                assert read(connect(uri), 0, 2 * M) == (0, b"a" * 2 * M)
            return why
        finally:
            c.kill("h1")
            run("umount", "--lazy", top)


assert not is_refused("--reflink=never")
finish(is_refused(), "a host refuses its own intact flash, because the file has once been copied")
