"""A host's flash is a block device, and hangs under one guest that makes some 400 writes a second,
one at a time. The host gives the drive up, and the guest carries on. But the daemon can then no
longer exit, and after a crash no new one can start: the dead one keeps its ports. The host's guests
wait for as long as the drive hangs. After a SIGTERM the ports are closed, but the process stays, so
systemd would wait for it through both of its stop timeouts. In the control the drive fails with
errors instead.

That breaks F8 ("A device that fails or hangs ... A daemon starts and serves without it"), F9, F1,
and docs/runbook.md, TandemFlashFailing ("It would wait up to 20 s for the device").

Cause: `Flash` (crates/runtime/src/flash/mod.rs) goes on giving a hung drive operations until its
windows are full, which is up to 800. Those that do not fit the device's queue, which has 128 places
here, go to io_uring's kernel workers, and wait there uninterruptibly. The workers are threads of
the daemon and share its descriptors, so every socket and every other drive stays open. The fix of
journal/bugs/stuck-write-keeps-daemon-down.md was tried with one write to a file.

Remedy: Submit to a block device with RWF_NOWAIT, and keep what it puts off in the daemon. Or let a
new daemon take the ports and drives of one that is exiting.
"""
# needs: seconds=300 cores=1 gib=1

import contextlib
import time

from cluster import Cluster
from common import K, M, attach, connect, finish, log, read, say, wait, within, write
from faulty_devices import block_devices, starter, stuck_threads
from host_drives import states
from nbd import Connection
from nbd_loads import Load


def is_served_after_a_crash(fault):
    with (
        Cluster(hosts=3, flash_size="64M", polling="never") as c,
        block_devices(c, "h1", 1) as [device],
    ):
        c.run("disk", "create", "d", "--size", "32M")
        guest = connect(uri := attach(c, "h1"))
        assert write(guest, 16 * M, b"A") == 0
        Load([guest], depth=1, write_share=1, pause=0.002)
        start = starter(c, "h1")
        time.sleep(1)
        device.set(fault)
        assert wait(20, lambda: states(c, "h1") == ["failing"])
        c.kill("h1")
        say(
            f"{fault}: after SIGKILL the daemon has",
            stuck_threads(c.processes["h1"]["pid"]),
            "threads left",
        )
        daemon, end = start(), time.time() + 70
        try:
            while time.time() < end:
                if daemon.poll() is not None:
                    say(log(c, "h1").splitlines()[-1])
                    daemon = start()
                with contextlib.suppress(OSError):
                    if within(5, read, Connection(uri), 16 * M) == (0, b"A" * 4 * K):
                        return True
                time.sleep(0.2)
        finally:
            daemon.kill()


assert is_served_after_a_crash("eio"), "the control failed"
finish(
    not is_served_after_a_crash("hang"),
    "a daemon whose drive hangs does not die, and keeps the next from starting, so its guests wait",
)
