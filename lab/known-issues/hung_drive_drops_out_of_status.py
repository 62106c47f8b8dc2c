"""One of a host's two drives hangs, and `status` reports `drive-out`. Two minutes later the host
lets the drive go. From then on it is listed as `starting`, with no reason, and `status` no longer
reports it, although it still hangs. In the control, on another host, the drive fails with errors,
and stays reported.

That breaks docs/drives.md, Seeing them (`starting` is "being opened, formatted or read", and a
drive that hangs shows `drive-out` and fires TandemDriveOut), and C14.

Cause: A hung drive is never closed, so `Bay::try_vacant_paths`
(crates/runtime/src/flash/set/bay.rs) skips its path and notes no error there. `Bay::slots` then
gives a slot that "has yet to be tried".

Remedy: Give such a path an error, which says that its last drive has not finished its operations.
"""
# needs: seconds=300 cores=1 gib=1

import time

from arrays import cli
from cluster import Cluster
from common import finish, say, wait
from faulty_devices import block_devices
from host_drives import states


def is_reported(host):
    return f"{host}'s drive" in cli(c, "status")[1]


with (
    Cluster(hosts=3, drives=2, flash_size="32M", polling="never") as c,
    block_devices(c, "h1", 2) as [_, failed],
    block_devices(c, "h2", 2) as [_, hung],
):
    failed.set("eio")
    hung.set("hang")
    assert wait(20, lambda: is_reported("h1") and is_reported("h2"))
    time.sleep(150)
    say(states(c, "h1"), states(c, "h2"), cli(c, "status")[1].split("\n\n")[0])
    assert is_reported("h1"), "the control failed"
    is_hidden = not is_reported("h2")
finish(
    is_hidden,
    "a drive that has hung for over two minutes is called `starting`, and `status` reports no problem with it",
)
