"""A drive drops off its bus and comes back, as after a reset of its controller or when it is
reseated. Its path under /dev/disk/by-id leads to the same data again, through a new device node,
and the daemon's old descriptor fails for good. (Here the path is a link, first to a file that fails
and then to the same bytes under another name.) The daemon never opens the path again. If the drive
has the only copy of some writes that is in reach, their reads wait for ever. `host drive add` says
that the drive is a copy of itself, and to take it away. In the control the drive recovers behind
the same descriptor.

That breaks docs/drives.md ("It fails or hangs in a running host: it takes it back when it works")
and the runbook, which for a waiting disk says "revive one of the devices first: reset its
controller", and "A drive that works again is taken back by itself" (F8, F34). A restart of the
daemon ends it, but nothing says so.

Cause: `Bay::vacant_paths` (crates/runtime/src/flash/set/bay.rs) tries no path whose drive is still
a member, however it has failed, and `hand_over` refuses an id that this run has opened. The drive
stays a member for as long as anything depends on it, and a host's only drive does for ever.

Remedy: While a drive has failed, compare `node_at(path)` with the node that is open. If that has
changed and has the drive's id, swap the descriptor, or restart as for late flash.
"""
# needs: cores=1 gib=1

import os

from cluster import Cluster
from commands import attempt
from common import FaultyFile, M, attach, brief, connect, fill, finish, read, say, wait, within
from host_drives import all_work, states_by_name, stop


def is_taken_back(has_new_node):
    with Cluster(hosts=2, drives=2, flash_size="32M", polling="never", set="hold=1h") as c:
        path, old_node, new_node = (
            c.dir / "flash" / name for name in ("h1-2.flash", "old-node", "new-node")
        )
        assert wait(10, lambda: all_work(c, "h1", 2))
        stop(c, "h1")
        path.rename(old_node)
        os.link(old_node, new_node)
        path.symlink_to(old_node)
        with FaultyFile(old_node) as faulty:
            c.start("h1")
            assert wait(10, lambda: all_work(c, "h1", 2))
            c.run("disk", "create", "d", "--size", "64M")
            fill(n := connect(attach(c, "h1")), 4, b"A")
            c.pause("h1")
            faulty.set("eio")
            c.kill("h2")
            c.resume("h1")
            assert wait(30, lambda: "on no holder" in str(brief(c)["detail"])), (
                "the drive has nothing that is needed"
            )
            if has_new_node:
                path.unlink()
                path.symlink_to(new_node)
            else:
                faulty.set("ok")
            got = within(int(os.environ.get("PATIENCE", 45)), read, n, 0, 4 * M)
            say(
                "the read gives",
                got and got[1][:1],
                "and the drives are",
                states_by_name(c, "h1"),
                brief(c)["detail"],
            )
            if not got:
                say("host drive add:", attempt(c, "host", "drive", "add", "h1", path)[-260:])
            return got == (0, b"A" * 4 * M)


assert is_taken_back(False), "the control failed"
finish(
    not is_taken_back(True),
    "a drive that came back under a new device node is never opened again, and reads wait for it for ever",
)
