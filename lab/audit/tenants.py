"""Episodes, as in episodes.py, in which a hostile VMM has a disk of its own beside the honest guests.

Whatever happens to that disk is the VMM's own affair. The others must be served, new ones must start, and nobody may hang up on them.
"""
import contextlib
import os
import socket
import struct
import subprocess
import tempfile
import time

from episodes import episode
from rig import MIB
from vmm import ADD_MEM_REG, AVAIL, GET_FEATURES, GET_INFLIGHT_FD, SET_MEM_TABLE, SET_VRING_ADDR, SET_VRING_NUM, SIZE, USED, Socket, Vmm

EDGES = [0, 0, 1, 4096, MIB, 2**31, 2**32 - 1, 2**47, 2**63, 2**64 - 8192, 2**64 - 4096, 2**64 - 1]


class Tenant(contextlib.ExitStack):
    """What it opens stays open until it leaves."""

    def __init__(self, r, host):
        super().__init__()
        self.r, name = r, f"hostile{len(r.played)}"
        r.rig.insist("C3", "disk", "create", name, "--size", "8M")
        self.path = r.rig.insist("C3", "disk", "attach", name, "--host", host)[1]["vhost_user"]

    def connect(self, kind=Socket, **options):
        self.r.rig.count("hostile connections")
        return self.enter_context(contextlib.closing(kind(self.path, timeout=2, **options)))

    def memory(self, size):
        self.callback(os.close, fd := os.memfd_create("guest"))
        os.ftruncate(fd, size)
        return fd

    def others_go_on(self, disk):
        self.r.served("S1 V5", despite_faults=True)
        for guest in disk.guests():
            if "vhost" in guest.name:  # as if it were started again
                guest.set(depth=0)
                disk.wait(lambda: not guest["oldest"], "S1 V5", "the last answers", despite_faults=True)
                guest.stop()
        disk.boot(disk.attachment, "vhost")
        disk.served("S1 V5", despite_faults=True)


def hostile(attack):
    @episode("S1 V5")
    def play(r, disk):
        with Tenant(r, disk.host) as tenant, r.rig.fault("hostile VMM", f"{attack.__name__} at {disk.host}"):
            attack(r, tenant, lambda: tenant.others_go_on(disk))
            tenant.others_go_on(disk)
    play.__name__ = attack.__name__
    return play


def rings_at_the_edges(r, tenant, _):
    memory = tenant.memory(MIB)
    for address in EDGES:
        for ring in (0, 4096 - 4, r.rng.choice(EDGES)):
            with contextlib.suppress(OSError), contextlib.closing(tenant.connect()) as vmm:
                vmm.send(SET_MEM_TABLE, struct.pack("5Q", 1, address, 4096, 0, 0), memory)
                vmm.send(SET_VRING_NUM, struct.pack("II", 0, 1024))
                vmm.send(SET_VRING_ADDR, struct.pack("II4Q", 0, 0, 0, ring, ring, 0))
                vmm.ask(GET_FEATURES)


def random_messages(r, tenant, _):
    """Each has its proper length or not, and is made of numbers at the edges."""
    lengths = {2: 8, 5: 40, 6: 16, 8: 8, 9: 40, 10: 8, 11: 8, 12: 8, 13: 8, 14: 8, 16: 8, 18: 8, 24: 20, 31: 24, 32: 24, 37: 40, 38: 40}
    end = time.time() + 5
    while time.time() < end:
        with contextlib.suppress(OSError), contextlib.ExitStack() as opened:
            vmm = opened.enter_context(contextlib.closing(Vmm(tenant.path, size=MIB, timeout=2)))
            r.rig.count("hostile connections")
            for _ in range(r.rng.randint(1, 6)):
                code = r.rng.choice([*lengths, r.rng.randrange(45)])
                body = struct.pack("5Q", r.rng.choice([0, 0, 1, r.rng.choice(EDGES) << 32 & 2**64 - 1]), *r.rng.choices(EDGES, k=4))
                vmm.send(code, body[:lengths.get(code, r.rng.choice([0, 8]))], *r.rng.sample([vmm.fd, vmm.fd, vmm.kick], code in (5, 6, 12, 13, 14, 32, 37)))
                vmm.offer("read", 0, 4096)
            vmm.ask(GET_FEATURES)
        r.rig.sleep(0.005)


def scribbled_rings(r, tenant, _):
    """It changes its descriptors while they are being read, and in the end takes its memory away."""
    end = time.time() + 5
    while time.time() < end:
        with contextlib.suppress(OSError), contextlib.closing(Vmm(tenant.path, size=MIB, timeout=2)) as vmm:
            r.rig.count("hostile connections")
            for _ in range(r.rng.randint(1, 60)):
                vmm.offer(r.rng.choice(["read", "write"]), r.rng.choice(EDGES), r.rng.choice([0, 1, 512, 4096, MIB // 2]))
                struct.pack_into("Q", vmm.m, r.rng.choice([AVAIL, USED, *range(0, 16 * 32, 8)]), r.rng.choice([*EDGES, r.rng.getrandbits(64)]))
            if r.rng.random() < 0.3:
                os.ftruncate(vmm.fd, r.rng.choice([0, USED, 0x10000]))
                os.eventfd_write(vmm.kick, 1)
            r.rig.sleep(0, 0.02)


def lingering_sockets(r, tenant, others_go_on):
    """It parks as many connections as it may, and opens more in bursts. Some carry a socket whose last close waits for an hour."""
    server = tenant.enter_context(socket.socket())
    server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
    server.bind(("127.0.0.1", 0))
    server.listen()
    for _ in range(16):
        os.pwrite(memory := tenant.memory(MIB), struct.pack("H", 0x7a9e), USED + 4 + 8 * SIZE)  # the mark of a broken migration
        with contextlib.suppress(OSError):
            (vmm := tenant.connect()).ask(GET_INFLIGHT_FD, bytes(24))
            vmm.send(SET_MEM_TABLE, struct.pack("5Q", 1, 0, MIB, 0, 0), memory)
            vmm.send(SET_VRING_NUM, struct.pack("II", 0, SIZE))
            vmm.send(SET_VRING_ADDR, struct.pack("II4Q", 0, 0, 0, USED, AVAIL, 0))
        r.rig.sleep(0.05)

    def burst(tcp):
        crowd = [socket.socket(socket.AF_UNIX) for _ in range(40)]
        for each in crowd:
            with contextlib.suppress(OSError):
                each.connect(tenant.path)
                if each is crowd[20]:
                    socket.send_fds(each, [b"x"], [tcp.fileno()])
                    tcp.close()
        for each in [*crowd, tcp]:
            each.close()
    for _ in range(150):
        tcp = socket.socket()
        tcp.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)
        tcp.connect(server.getsockname())
        tenant.enter_context(server.accept()[0])  # Closing this ends the wait.
        tcp.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while True:
                tcp.send(bytes(4096))
        tcp.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 3600))
        r.rig.spawn(burst, tcp).join(0.1)  # The last close may be its own.
        r.rig.sleep(0.02)


def memory_that_hangs(r, tenant, others_go_on):
    """It shares a file on a frozen file system, and asks for a read into it."""
    with tempfile.TemporaryDirectory(prefix="tandem-audit-") as folder, contextlib.ExitStack() as undo:
        subprocess.run("truncate -s 32M image && mkfs.ext4 -q image && mkdir fs && mount -o loop image fs && truncate -s 1M fs/memory",
                       shell=True, check=True, cwd=folder)
        undo.callback(subprocess.run, "fsfreeze -u fs; umount -l fs", shell=True, cwd=folder, capture_output=True)
        with contextlib.suppress(OSError), open(f"{folder}/fs/memory", "r+b") as file:
            vmm = tenant.connect(Vmm, size=MIB)
            vmm.send(ADD_MEM_REG, vmm.region(1 << 30, MIB, 0), file.fileno())
            vmm.ask(GET_FEATURES)
            subprocess.run(["fsfreeze", "-f", f"{folder}/fs"], check=True)
            vmm.offer("read", 0, 4096, at=1 << 30)
        r.rig.sleep(1)
        others_go_on()


hostile_vmms = [hostile(attack) for attack in (rings_at_the_edges, random_messages, scribbled_rings, lingering_sockets, memory_that_hangs)]
