"""On a full Ceph pool, one guest trims its clone. Another guest's disk, a clone with `journaling`
that does not move, then answers no miss until the pool has room. It needs Ceph. New since e2158fff.

Promise: RBD2: "When a client is banned, its other disks fence again by themselves", "within a few
seconds". docs/ceph.md, Clones and journaled images: on a full pool, reads "work", and only a move
waits.

Cause: Writer::send in crates/array/src/rbd/full.rs fails a clone's first trim so that it logs in
again, which bans the shared client. full::check_replay then refuses each login of the journaled
clone, even if its journal has nothing to replay.

Remedy: Let that login go on without the lock, as for other images, or refuse only if the journal
has entries. Or keep such images on clients of their own.
"""
# needs: seconds=240 cores=1 gib=2

import time

from arrays import Ceph
from cluster import Cluster
from common import K, M, attach, brief, connect, fill, finish, read, say, wait, within


def set_full(is_full):
    ceph.run(f"ceph osd set-full-ratio {0.001 if is_full else 0.97}")
    assert wait(60, lambda: (",full" in ceph.run("ceph osd pool ls detail")) == is_full)
    time.sleep(1)


def misses(disk, at):
    return within(30, read, guests[disk], at) == (0, b"A" * 4 * K)


with Ceph() as ceph, Cluster(hosts=3, flash_size="128M") as c:
    (ceph.dir / "gold").write_bytes(b"A" * 16 * M)
    for line in "rbd import gold gold", "rbd snap create gold@base", "rbd snap protect gold@base":
        ceph.run(line)
    for ratio in "nearfull", "backfillfull":
        ceph.run(f"ceph osd set-{ratio}-ratio 0.001")
    guests = {}
    for disk in "victim", "a", "b", "c", "trimmer":  # the fifth shares the first's client
        ceph.run(
            f"rbd clone gold@base {disk}"
            + " --image-feature layering,exclusive-lock,journaling" * (disk == "victim")
        )
        c.run("disk", "add", disk, "--volume", ceph.uri(disk), timeout=60)
        guests[disk] = connect(attach(c, "h1", disk=disk))
        fill(guests[disk], 1, b"B")
        c.run("disk", "drain", disk)
    set_full(True)
    time.sleep(10)
    assert misses("victim", 5 * M), "the control: a full pool with no trim"
    assert guests["trimmer"].request("zero", 0, 4 * M)[0] == 0
    c.run("disk", "drain", "trimmer")
    time.sleep(5)
    hangs = not misses("victim", 9 * M)
    say(brief(c, "victim"))
    set_full(False)
    assert misses("victim", 13 * M)
finish(
    hangs,
    "after another guest's trim on a full pool, a journaled clone's read waited for over 30 s, until the pool had room",
)
