"""A heavy writer that also trims is not slowed in time. It fills the flash to 90%, and its light
neighbours write through.

One guest floods its disk, and once a second trims a gigabyte that it has never used, as `fstrim` or
`mount -o discard` do. Nothing fails. Without the trims it is eased down, and a neighbour that
writes 50 blocks a second stays in write-back. With them the flash reaches 90% again and again, and
each time every disk of the host falls back to the busy array.

That breaks D11, "Heavy disks are slowed first", and architecture.md, Destage: "From 80% full, disks
beyond their fair share are eased down to their own drain rate, which they reach before 85%."

Cause: `Owner::settle` (crates/protocol/src/owner/destage.rs) gives `Sweeps::count_settled` the
length of every piece, zeros too. A trim of 1 GiB takes 512 bytes of log, and counts as 1 GiB.
`Sweeps::freeing_bytes_per_second` (destage/sweeps.rs) is the greater of that rate and the real one,
and `ease` (write/throttle.rs) lets the disk log at a share of it until the flash is 90% full.

Remedy: count a piece of zeros as one sector of flash at most, or not at all.
"""
# needs: seconds=300 cores=4 gib=2

import random
import threading
import time

import nbd
from cluster import Cluster
from common import K, M, attach, connect, finish, log, say, show, wait, write

nbd.COMMANDS["trim"] = 4
G = 1 << 30


def fallbacks_of_the_neighbour(trims):
    with Cluster(hosts=2, flash_size="256M", array_iops=500, polling="never") as c:
        for name, size in ("heavy", "16G"), ("light", "1G"):
            c.run("disk", "create", name, "--size", size)
        heavy, light = (connect(attach(c, "h1", disk=name)) for name in ("heavy", "light"))
        stop, waits = threading.Event(), []

        def flood():
            while not stop.is_set():
                write(heavy, random.randrange(4 * G // (16 * K)) * 16 * K, b"h", 16 * K)

        def trim():
            while not stop.wait(1):
                heavy.request("trim", random.randrange(8, 16) * G, G)

        def trickle():
            while not stop.wait(0.02):
                began = time.time()
                write(light, random.randrange(G // (4 * K)) * 4 * K, b"l")
                waits.append(time.time() - began)

        for work in [flood] * 8 + [trickle] + [trim] * trims:
            threading.Thread(target=work, daemon=True).start()
        assert wait(80, lambda: show(c, "heavy")["state"] != "write-back"), "the flash did not fill"
        states, most, end = [], 0, time.time() + 45
        while time.time() < end:
            states.append(show(c, "light")["state"])
            most = max(most, show(c, "heavy")["log_bytes"] or 0)
            time.sleep(0.2)
        stop.set()
        fallbacks = sum(
            "falling back" in line and "light" in line and "is full" in line
            for line in log(c, "h1").splitlines()
        )
        say(
            f"{'with' if trims else 'without'} trims: the heavy log reached {most // M} MiB. The light disk was",
            {it: states.count(it) for it in set(states)},
            f"and fell back {fallbacks} times for full flash. Its longest write took {max(waits) * 1e3:.0f} ms",
        )
        return fallbacks


assert fallbacks_of_the_neighbour(trims=False) == 0
fallbacks = fallbacks_of_the_neighbour(trims=True)
finish(
    fallbacks > 0,
    f"a heavy disk that trims filled the flash, and its light neighbour fell back to the array {fallbacks} times",
)
