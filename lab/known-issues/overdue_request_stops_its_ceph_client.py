"""An OSD stalls that holds one object of one disk, and nothing of the host's seven other disks. Those
read on, which is the control. Once the first disk's write is overdue, a disk that shares its Ceph
client waits for that OSD too.

Cause: an overdue write has its client banned, and a fence after a ban visits every placement
group. See journal/shared-ceph-clients.md.

Remedy: move the client's other images to another client before it is banned.
"""
# needs: cores=1 gib=2

import json
import signal
import time

from arrays import Ceph, begin
from cluster import Cluster
from common import K, M, attach, connect, finish, read, say, within, write

OTHERS = [f"d{n}" for n in range(7)]
DEADLINE = 6


def isolate_an_object(ceph: Ceph) -> int:
    """Moves a placement group to osd.1 that only `stalled` will use, and returns an offset in that."""
    prefix = json.loads(ceph.run("rbd info stalled --format json"))["block_name_prefix"]
    for index in range(32):
        group = json.loads(ceph.run(f"ceph osd map rbd {prefix}.{index:016x} -f json"))["pgid"]
        if not ceph.run(f"rados --pgid {group} ls").split():
            ceph.run(f"ceph osd pg-upmap {group} 1")
            ceph.run(f"rados --pgid {group} ls")  # This waits until it has moved.
            return index * 4 * M
    raise AssertionError("no placement group is empty")


with (
    Ceph(osds=2) as ceph,
    Cluster(hosts=2, flash_size="128M", polling="never", set=f"array_deadline={DEADLINE}s") as c,
):
    for line in [
        "osd set nodown",
        "osd set-require-min-compat-client luminous",
        "osd crush reweight osd.0 100",
        "osd pool rename rbd unused",
        "osd pool create rbd 64",
    ]:
        ceph.run(f"ceph {line}")
    guests = {}
    for disk in "stalled", *OTHERS:
        c.run("disk", "add", disk, "--volume", ceph.image(disk, "128M"), timeout=60)
        guests[disk] = connect(attach(c, "h1", disk=disk))
        assert write(guests[disk], 0, b"A") == 0
        c.run("disk", "drain", disk)
    offset = isolate_an_object(ceph)

    def waiting(at: int) -> list[str]:
        return [it for it in OTHERS if within(5, read, guests[it], at) != (0, bytes(4 * K))]

    ceph.daemons["osd.1"].send_signal(signal.SIGSTOP)
    assert write(guests["stalled"], offset, b"B") == 0
    drain = begin(c, "disk", "drain", "stalled")
    time.sleep(1)
    assert not waiting(M), "the control failed"
    time.sleep(DEADLINE + 6)
    assert drain.poll() is None, "the write did not stall"
    stopped = waiting(2 * M)
    say("the disks that wait:", stopped)
    ceph.daemons["osd.1"].send_signal(signal.SIGCONT)
    assert drain.wait() == 0 and not waiting(3 * M), "the end of the stall did not help"
finish(stopped, "one disk's overdue write made others wait for an OSD that has nothing of theirs")
