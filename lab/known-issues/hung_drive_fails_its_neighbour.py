"""A host has two block devices, and four guests with 32 small requests in flight each. One drive
hangs. The host then gives up the other too, with "an operation was overdue", although that answers
at once. It has no working flash for as long as the first hangs. In the control the first drive
fails with errors instead, and the second stays in use.

That breaks F34 ("A drive that fails ... costs only its own copies"), DRV12, and docs/drives.md,
top. `Drives` says "a drive that hangs fills only its own windows".

Cause: A data thread has a ring for each drive (`Ring::new`,
crates/runtime/src/flash/device/ring.rs), but io_uring's kernel workers belong to the thread, and
there are at most four for each core of the machine. An operation that finds its device's queue full
is given to a worker, which waits for a place. The hung drive's windows (flash/mod.rs) allow 800
operations, so it takes every worker. The next operation of a healthy drive that needs a worker
never starts, and a failed drive is not probed "before every old operation has finished". The
devices' queues have 128 places here. On a machine with over 96 cores the script has too few
requests to show it.

Remedy: Raise the limit with IORING_REGISTER_IOWQ_MAX_WORKERS to what all drives' windows allow, or
submit with RWF_NOWAIT and keep what is put off in the daemon.
"""
# needs: seconds=300 cores=4 gib=2

import subprocess
import time

from cluster import Cluster
from common import attach, connect, fill, finish, say, wait
from faulty_devices import block_devices, stuck_threads
from host_drives import drives
from nbd_loads import Load


def does_the_other_work(fault):
    with (
        Cluster(hosts=3, drives=2, flash_size="128M", polling="never") as c,
        block_devices(c, "h1", 2) as [healthy, faulty],
    ):
        for n in range(4):
            c.run("disk", "create", f"d{n}", "--size", "8M")
        guests = [connect(attach(c, "h1", disk=f"d{n}")) for n in range(4)]
        for guest in guests:
            fill(guest, 8, b"a")
        load = Load(guests, depth=32, write_share=0.2, pause=0.01)
        time.sleep(3)

        def works():
            return any(
                it["path"] == str(healthy.link) and it["state"] == "working"
                for it in drives(c, "h1")
            )

        faulty.set(fault)
        wait(20, lambda: not works())
        is_back, began = wait(30, works), time.time()
        subprocess.run(
            [
                "dd",
                f"if={healthy.node}",
                "of=/dev/null",
                "iflag=direct",
                "bs=4k",
                "count=1",
                "status=none",
            ],
            check=True,
        )
        say(
            f"{fault}: the healthy drive answers in {time.time() - began:.3f} s. After {load.done} requests the drives are",
            [(it["state"], it["detail"]) for it in drives(c, "h1")],
            "and",
            stuck_threads(c.processes["h1"]["pid"]),
            "threads are stuck",
        )
        return is_back


assert does_the_other_work("eio"), "the control failed"
finish(
    not all(does_the_other_work("hang") for _ in range(3)),
    "one hung drive made its host give up a healthy one too",
)
