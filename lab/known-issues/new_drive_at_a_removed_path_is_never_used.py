"""A host's first drive is taken out with `host drive remove`. Later its other drive dies. As the
manual says, the operator puts in a blank drive, lists only that, and restarts the daemon. The new
drive has the first one's path, as /dev/nvme0n1 or a flash file would. The daemon runs without flash
at every start, and `host drive add` is refused, until the operator deletes drives.json as they
advise. In the control the new drive has another path.

Breaks: docs/drives.md ("If no drive of a host's set is left, replace the drives and restart its
daemon. The host then joins as an empty one"), DRV18 and F8. DRV9's way out cannot be taken.

Cause: `Search::wanted_paths` (crates/runtime/src/flash/set/start.rs) drops the path that
drives.json has as dismissed, so `found_set` has no founder.

Remedy: none that is safe. See journal/bugs/removed-drives-path-misleads-a-start.md.
"""
# needs: cores=1 gib=1

import re

from cluster import Cluster
from common import attach, connect, fill, finish, log, say, wait
from etcd_tools import cli, start_anyway
from host_drives import all_work, drive_paths, stop, unplug


def gets_flash(is_same_path):
    with Cluster(hosts=3, drives=2, flash_size="32M", polling="never") as c:
        first, second, third = drive_paths(c, "h1", 3)
        assert wait(20, lambda: all_work(c, "h1", 2))
        c.run("host", "drive", "remove", "h1", first)
        first.unlink()
        c.run("disk", "create", "d", "--size", "32M")
        fill(connect(attach(c, "h1")), 1, b"A")
        stop(c, "h1")
        unplug(second)

        (new := first if is_same_path else third).touch()
        config = c.dir / "tandem.toml"
        listing = rf"flash = \[[^\]]*{second.name}[^\]]*\]"
        text, count = re.subn(listing, f'flash = "{new}"', config.read_text())
        assert count == 1
        config.write_text(text)
        start_anyway(c, "h1")
        if wait(15, lambda: all_work(c, "h1", 1)):
            return True
        say("host drive list:", cli(c, "host", "drive", "list", "h1"))
        say("host drive add:", cli(c, "host", "drive", "add", "h1", new, timeout=15))
        say("host drive remove:", cli(c, "host", "drive", "remove", "h1", second, "--force"))
        stop(c, "h1")
        start_anyway(c, "h1")
        say(*[it for it in log(c, "h1").splitlines() if "without flash" in it][-1:])
        return wait(15, lambda: all_work(c, "h1", 1))


assert gets_flash(False), "the control failed"
finish(not gets_flash(True), "a host whose new drive has a removed one's path never gets flash")
