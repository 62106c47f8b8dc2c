"""One of a host's two drives fails for over two minutes, and then works again, three times in one run
of the daemon. The host takes it back twice. The third time it stays out until `host drive add`.

Cause: `MOST_TURNS_AT_A_PATH` in crates/runtime/src/flash/set/bay.rs. It keeps a bad drive from
bringing one repair after another, but never forgets a failure.

Remedy: try the path again after a wait that grows with each failure.
"""
# needs: seconds=700 cores=1 gib=1

from cluster import Cluster
from common import attach, connect, faulty_flash, fill, finish, say, wait
from host_drives import all_work, drives, states

with Cluster(hosts=2, drives=2, flash_size="32M", polling="never") as c:
    assert wait(60, lambda: all_work(c, "h1", 2))
    with faulty_flash(c, "h1") as drive:
        c.run("disk", "create", "d", "--size", "8M")
        guest = connect(attach(c, "h1"))
        for failure in 1, 2, 3:
            assert wait(90, lambda: all_work(c, "h1", 2)), f"it is out before failure {failure}"
            drive.set("eio")
            fill(guest, 8, b"A")
            assert wait(60, lambda: "failing" in states(c, "h1"))
            assert wait(200, lambda: "unused" in states(c, "h1")), "it was not let go"
            say(f"failure {failure} is over")
            drive.set("ok")
        # A path that has failed is tried once a minute.
        is_back = wait(75, lambda: all_work(c, "h1", 2))
        say([(it["state"], it["detail"]) for it in drives(c, "h1")])
        c.run("host", "drive", "add", "h1", c.flash("h1"))
        assert all_work(c, "h1", 2), "the drive does not work"
        c.kill("h1")
finish(not is_back, "a drive that works again stays out after its third failure")
