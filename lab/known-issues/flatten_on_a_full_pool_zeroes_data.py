"""A clone with a snapshot keeps its data in a pool of its own, which is full. Its owner carries out
`rbd flatten`, and the pool gets room between the two requests for one object. That object then reads
as zeros for good. A proxy holds the second request. In the control, both meet a full pool.

Cause: an owner that has logged in on a full pool has Ceph fail what needs space. The copy of the
parent's object fails, and the empty write that follows it creates the object.

Remedy: none is known. See journal/bugs/full-pool-zeroes-a-clones-data.md.
"""
# needs: seconds=300 cores=1 gib=2

import contextlib
import json
import socket
import subprocess
import threading
import time

from arrays import Ceph, loopback
from cluster import Cluster
from common import K, M, attach, connect, finish, read, wait

armed, holding, flowing = (threading.Event() for _ in range(3))


class TellableCeph(Ceph):
    """An OSD answers `ceph tell` only if it has an admin socket."""

    def _daemon(self, kind, name):
        with self.conf.open("a") as conf:
            conf.write(f"[{kind}.{name}]\nadmin_socket = {self.dir}/{kind}.{name}.sock\n")
        super()._daemon(kind, name)


def pump(source, sink):
    """Once armed, it stops before the name of the first object that follows a copy."""
    has_seen_copy = False
    with contextlib.suppress(OSError):
        while data := source.recv(M):
            start = data.find(b"copyup") if armed.is_set() else -1
            has_seen_copy |= start >= 0
            if has_seen_copy and (cut := data.find(b"rbd_data.", max(start, 0))) >= 0:
                sink.sendall(data[:cut])
                armed.clear(), holding.set(), flowing.wait()
                data, has_seen_copy = data[cut:], False
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def stand_before_the_osd(ceph):
    address = json.loads(ceph.run("ceph osd dump --format json"))["osds"][1]["public_addr"]
    host, port = address.split("/")[0].split(":")
    listener = socket.create_server((loopback(), 0))
    rules = f"""add table ip osd; add chain ip osd out {{ type nat hook output priority -100; }}
        add rule ip osd out ip daddr {host} tcp dport {port} meta mark 0 dnat to %s:%d"""
    subprocess.run(["nft", rules % listener.getsockname()], check=True)

    def accept():
        while True:
            near, far = listener.accept()[0], socket.socket()
            far.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 1)
            far.connect((host, int(port)))
            for ends in (near, far), (far, near):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


def set_full(ceph, is_full):
    ceph.run(f"ceph tell osd.1 injectfull {'full' if is_full else 'none'}")
    assert wait(60, lambda: (",full" in ceph.run("ceph osd pool ls detail")) == is_full)


def is_zeroed(c, ceph, disk, gets_room):
    ceph.run(f"rbd clone parent@s {disk} --data-pool data")
    ceph.run(f"rbd snap create {disk}@s")
    c.run("disk", "add", disk, "--volume", ceph.uri(disk), timeout=60)
    guest, first_lock = connect(attach(c, "h1", disk=disk)), ceph.run(f"rbd lock ls {disk}")
    set_full(ceph, True)
    assert wait(60, lambda: "auto" in (it := ceph.run(f"rbd lock ls {disk}")) and it != first_lock)
    armed.set(), holding.clear(), flowing.clear()
    flatten = subprocess.Popen(["rbd", "-c", ceph.conf, "flatten", "--no-progress", disk])
    assert holding.wait(30)
    time.sleep(1)
    if gets_room:
        set_full(ceph, False)
        time.sleep(2)
    flowing.set()
    assert flatten.wait() != 0
    set_full(ceph, False)
    return read(guest, 0) == (0, bytes(4 * K))


with TellableCeph(osds=2) as ceph, Cluster(hosts=2, flash_size="64M", polling="never") as c:
    assert wait(60, lambda: "2 up" in ceph.run("ceph osd stat"))
    stand_before_the_osd(ceph)
    ceph.run("ceph osd pool create data 8")
    for osd, pool in enumerate(["rbd", "data"]):
        ceph.run(f"ceph osd crush rm-device-class {osd}")
        ceph.run(f"ceph osd crush set-device-class {pool} {osd}")
        ceph.run(f"ceph osd crush rule create-replicated {pool} default osd {pool}")
        ceph.run(f"ceph osd pool set {pool} crush_rule {pool}")
    caps = ["mon", "profile rbd", "osd", "profile rbd"]
    subprocess.run(["ceph", "-c", ceph.conf, "auth", "caps", "client.tandem", *caps], check=True)
    (ceph.dir / "parent").write_bytes(b"P" * 4 * M)
    for step in "import parent parent", "snap create parent@s", "snap protect parent@s":
        ceph.run(f"rbd {step}")
    assert not is_zeroed(c, ceph, "control", False), "the control failed"
    is_lost = is_zeroed(c, ceph, "d", True)
finish(is_lost, "a flatten that met a full pool zeroed a clone's data")
