"""A host's flash is a file, and its file system has turned read-only, as ext4 and Btrfs do after an
error of their drive. The daemon is restarted. It exits at every start, so the host's guests hang,
although their mirrors have all of their data. In the control the file gives I/O errors instead, and
the daemon serves them without flash.

That breaks F8 ("A device that fails [...] A daemon starts and serves without it").

Cause: `FlashError::is_device_failure` (crates/runtime/src/flash/error.rs) lacks EROFS, so
`Search::without_flash` (flash/set/start.rs) takes it for the operator's mistake.

Remedy: Count EROFS as a failure of the device. Better still, open such flash for reading, since it
may have the last copy of something.
"""
# needs: cores=1 gib=1

import contextlib
import subprocess

from cluster import Cluster, CommandError
from common import FaultyFile, attach, connect, fill, finish, log, read, say, within
from host_drives import stop


def is_served(is_read_only):
    with (
        Cluster(hosts=3, flash_size="32M", polling="never", set="hold=1h") as c,
        contextlib.ExitStack() as faults,
    ):
        c.run("disk", "create", "d", "--size", "64M")
        fill(connect(uri := attach(c, "h1")), 1, b"A")
        stop(c, "h1")
        if is_read_only:
            subprocess.run(["mount", "-o", "bind,ro", c.flash("h1"), c.flash("h1")], check=True)
            faults.callback(subprocess.run, ["umount", "-l", c.flash("h1")])
        else:
            faults.enter_context(FaultyFile(c.flash("h1"))).set("eio")
        with contextlib.suppress(CommandError):
            c.start("h1")
        if not c.alive("h1", wait=1):
            return say("the daemon has exited:", log(c, "h1").splitlines()[-1])
        got = within(30, read, connect(uri), 0)
        say("the read gives", got and got[1][:1])
        return got == (0, b"A" * 4096)


assert is_served(False), "the control failed"
finish(
    not is_served(True),
    "a daemon whose flash has turned read-only does not start, and its guests hang",
)
