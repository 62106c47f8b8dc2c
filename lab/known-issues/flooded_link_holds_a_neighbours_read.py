"""32 disks flood a host's link of 100 Mbit/s. A neighbour writes 1.25 MiB a second, and reads cached
blocks that it never writes. Those reads come to wait for many seconds. The control is the same
neighbour on the same link before the flood.

Cause: the neighbour's writes get less of the link than they need, and its reads wait behind them on
its connection. See journal/bugs/slow-link-carries-only-late-replies.md.

Remedy: none is known for one NBD connection, short of buffering writes without a limit.
"""
# needs: cores=1 gib=2

import random
import subprocess
import threading
import time

from arrays import dying
from cluster import Cluster
from common import K, M, attach, connect, fill, finish, read, say, within, write
from etcd_tools import new_disk
from nbd import Connection

BLOCK = 64 * K
BUCKET = "root tbf rate 100mbit burst 131072 latency 5ms"


def limit_the_link(c: Cluster, host: str) -> None:
    own = c.processes[host]["netns"]
    for netns, link in (own, "eth0"), (own.removesuffix(host) + "switch", host):
        subprocess.run(f"tc -netns {netns} qdisc replace dev {link} {BUCKET}".split(), check=True)


def flood(c: Cluster) -> subprocess.Popen[bytes]:
    argv = ["fio", "--thread", "--ioengine=nbd", "--time_based", "--runtime=200", "--bs=1M"]
    for n in range(32):
        c.run("disk", "create", f"d{n}", "--size", "512M")
        job = "--rw=randread --iodepth=32" if n < 4 else "--rw=randwrite --iodepth=4"
        argv += [f"--name=d{n}", f"--uri={attach(c, 'h1', disk=f'd{n}')}", *job.split()]
    return subprocess.Popen(dying(*argv), stdout=subprocess.DEVNULL)


def keep_writing(guest: Connection) -> None:
    while True:
        request = guest, random.randrange(16) * BLOCK, b"B", BLOCK
        threading.Thread(target=write, args=request, daemon=True).start()
        time.sleep(0.05)


def does_a_read_wait(guest: Connection, seconds: float) -> bool:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if not (answer := within(5, read, guest, M, BLOCK)):
            return True
        assert answer == (0, b"A" * BLOCK)
        time.sleep(0.1)
    return False


with Cluster(hosts=3, netns=True, flash_size="256M", polling="never", set="shards=3") as c:
    neighbour = new_disk(c, "neighbour", "h1")
    second = connect(attach(c, "h1", disk="neighbour"))
    fill(neighbour, 2, b"A")
    limit_the_link(c, "h1")
    threading.Thread(target=keep_writing, args=(neighbour,), daemon=True).start()
    assert not does_a_read_wait(neighbour, 6), "the control failed"
    fio = flood(c)
    is_held = does_a_read_wait(neighbour, 100)
    say("a read on a connection without writes waits too:", does_a_read_wait(second, 3))
    assert fio.poll() is None, "the flood ended"
    fio.kill()
finish(is_held, "on a flooded link, a neighbour's read of cached data waited for over 5 s")
