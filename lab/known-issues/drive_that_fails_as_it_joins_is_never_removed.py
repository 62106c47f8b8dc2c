"""A new drive fails after it is formatted and before the host has listed it. `host drive add` says
to remove it with `host drive remove`. That never ends, and blames a disk that lacks copies, although
no disk does and the drive never had a record.

The control lets the same drive fail after it has joined.

Cause: `remove` (admin/src/api/drives.rs) repeats until the roster has the drive as dismissed. The
roster lacks this drive, so `Roster::dismiss` does nothing, and a drive that fails never joins.

Remedy: give up a drive that does not work and is not in the roster, as `--force` does.
"""
# needs: seconds=300 cores=1 gib=1

import os
import time

from arrays import begin, cli, sparse
from cluster import Cluster
from common import FaultyFile, M, finish, say, wait
from host_drives import states

SECONDS = int(os.environ.get("REMOVAL_SECONDS", "30"))


def is_removed(c, name, has_joined):
    path = sparse(c.dir / "flash" / name, 32 * M)
    with FaultyFile(path) as drive, open(c.dir / c.processes["h1"]["log"]) as log:
        log.read()
        addition = begin(c, "host", "drive", "add", "h1", path, timeout=30)
        while "opened a drive" not in log.read() and addition.poll() is None:
            time.sleep(0.0003)
        if has_joined:
            assert addition.wait() == 0
        drive.set("eio")
        say(name, addition.communicate()[0])
        assert wait(60, lambda: "failing" in states(c, "h1"))
        code, said = cli(c, "host", "drive", "remove", "h1", path, timeout=SECONDS)
        left = states(c, "h1")
        say(name, code, said, left)
        if len(left) > 1:
            forced = cli(c, "host", "drive", "remove", "h1", path, "--force", timeout=15)
            say("with --force:", forced, states(c, "h1"))
    return code == 0 and len(left) == 1


with Cluster(hosts=2, flash_size="32M", polling="never") as c:
    assert is_removed(c, "control", True), "the control failed"
    is_stuck = not is_removed(c, "new", False)
finish(is_stuck, "a drive that failed as it joined cannot be removed as advised")
