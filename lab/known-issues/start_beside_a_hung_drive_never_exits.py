"""One of an idle host's two block devices hangs. The daemon is restarted, and runs on the other
drive, as it should. But that daemon can never exit. At its next clean restart it stays behind, with
its claim on the healthy drive, so its successor has no flash at all. After a crash it would keep
its ports too. No queue has to be full for this. In the control the drive fails with errors instead.

That breaks F9 ("A daemon exits when it is asked to"), F34 ("A drive that fails ... costs only its
own copies and needs no operator") and DRV13.

Cause: A start tries the drive with plain system calls, on threads that it abandons after 15 s
(`run_with_probe`, crates/runtime/src/flash/deadline.rs). The probe, `answers` in
flash/device/mod.rs, is a direct read, which the kernel waits for uninterruptibly. That thread keeps
all of the process's descriptors open. `Bay` tries the path again every minute, and leaves another
such thread each time.

Remedy: Probe and open a drive through io_uring, or in a child process, or in a thread that has its
own table of descriptors (`close_range` with CLOSE_RANGE_UNSHARE).
"""
# needs: seconds=300 cores=1 gib=1

import signal

from cluster import Cluster
from common import finish, say, wait
from faulty_devices import block_devices, starter, stuck_threads
from host_drives import drives, states, stop


def keeps_the_healthy_drive(fault):
    with (
        Cluster(hosts=3, drives=2, flash_size="32M", polling="never") as c,
        block_devices(c, "h1", 2) as [_, faulty],
    ):
        start = starter(c, "h1")
        faulty.set(fault)
        assert wait(20, lambda: states(c, "h1") == ["working", "failing"])
        stop(c, "h1")
        c.start("h1", timeout=60)
        assert wait(20, lambda: "working" in states(c, "h1"))

        c._signal("h1", signal.SIGTERM)
        if c.alive("h1", wait=10):
            c.kill("h1")  # as systemd would, before it gives up and starts the next
        say(
            f"{fault}: after the second stop the daemon has",
            stuck_threads(c.processes["h1"]["pid"]),
            "threads left",
        )
        daemon = start()
        try:
            works = wait(60, lambda: "working" in states(c, "h1"))
            say(wait(1, lambda: [(it["state"], it["detail"]) for it in drives(c, "h1")]))
            return works
        finally:
            daemon.kill()


assert keeps_the_healthy_drive("eio"), "the control failed"
finish(
    not keeps_the_healthy_drive("hang"),
    "a daemon that started beside a hung drive cannot exit, and keeps its successor from the healthy drive",
)
