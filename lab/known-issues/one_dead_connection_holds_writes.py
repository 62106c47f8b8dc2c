"""The network drops every packet of one connection between two hosts, as when a firewall forgets it
or one of several paths fails. With two link threads, and a neighbour that reads, a guest's write
then waits for over two seconds, although the array could take it. With one link thread (the
control) it waits for about 0.3 s. No write is lost, and with a standby it did not show.

Cause: a late record goes to the array journal, and `ask` (crates/protocol/src/owner/
counter_peers.rs) then waits for up to 2 s for a mirror that still answers. With one link thread,
all answers share the dead connection, so that wait ends early. With two, `Links::send`
(crates/runtime/src/links/mod.rs) spreads them, and pongs and the neighbour's leases on the sound
one keep the mirror prompt. The record's repeats all take the dead one, until TCP gives that up
after 2 s. This was found by reading. Without the neighbour, the longest waits were 0.6 and 1.2 s.

Remedy: send a record's repeats, and calls that are late, by another link than the first try took.
"""
# needs: cores=2 gib=1

import os
import re
import subprocess
import threading
import time

from cluster import Cluster
from common import attach, connect, finish, read, say, write

TOO_LONG = 1.5  # seconds


def in_h1(c: Cluster, *command: str, script: str = "") -> str:
    argv = ["ip", "netns", "exec", c.processes["h1"]["netns"], *command]
    return subprocess.run(argv, input=script, capture_output=True, text=True, check=True).stdout


def connections(c: Cluster) -> list[list[str]]:
    """The two ports of each connection between h1 and h2."""
    address = c.processes["h2"]["address"].split(":")[0]
    listing = in_h1(c, "ss", "-Htn", "state", "established", "dst", address)
    return [re.findall(r":(\d+)", line)[:2] for line in listing.splitlines()]


def drop(c: Cluster, own: str, other: str) -> None:
    rules = f"""table inet dead {{
        chain i {{ type filter hook input priority 0; tcp sport {other} tcp dport {own} drop; }}
        chain o {{ type filter hook output priority 0; tcp sport {own} tcp dport {other} drop; }}
    }}\n"""
    in_h1(c, "nft", "-f", "-", script=rules)


def longest_wait(core_count: int) -> float:
    """Of a write, as connections die in turn. Four cores give two link threads, and three one."""
    cores = sorted(os.sched_getaffinity(0))[:core_count]
    assert len(cores) == core_count
    with Cluster(hosts=2, netns=True, flash_size="128M", polling="never") as c:
        config = c.dir / "tandem.toml"
        config.write_text(
            re.sub(r"\[hosts\.h\d\]\n", rf"\g<0>cores = {cores}\n", config.read_text())
        )
        for host in c.hosts:
            c.kill(host)
            c.start(host)
        c.run("disk", "create", "d", "--size", "64M")
        guest, done = connect(attach(c, "h1")), threading.Event()
        waits: list[float] = []
        errors: list[int] = []

        def keep_writing() -> None:
            while not done.wait(0.02):
                began = time.monotonic()
                errors.append(write(guest, 0, b"a"))
                waits.append(time.monotonic() - began)

        def keep_reading() -> None:
            while not done.wait(0.02):
                errors.append(read(neighbour, 0)[0])

        c.run("disk", "create", "e", "--size", "64M")
        neighbour = connect(attach(c, "h1", disk="e"))
        assert write(neighbour, 0, b"b") == 0
        threading.Thread(target=keep_reading, daemon=True).start()
        writer = threading.Thread(target=keep_writing, daemon=True)
        writer.start()
        time.sleep(3)
        waits.clear()
        for _ in range(2):
            for ports in connections(c):
                drop(c, *ports)
                time.sleep(5)
        done.set()
        writer.join(30)
        assert not writer.is_alive() and not any(errors)
        say(f"with {core_count} cores, the slowest of {len(waits)} writes took {max(waits):.2f} s")
        return max(waits)


assert longest_wait(3) < TOO_LONG
wait = longest_wait(4)
finish(wait > TOO_LONG, f"one dead connection held a write for {wait:.1f} s")
