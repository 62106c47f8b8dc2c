"""A host loses its peer network, and keeps etcd and the array. Promise 4 has its disks write
through, and one that was written here goes on reading and writing (the control). But a disk that
migrated here while dirty has that data only on other hosts. Its reads wait for as long as the cut
lasts, although both copies are on healthy hosts that reach the array and could destage them. Nobody
takes care of it, because its owner is alive. `disk migrate` cannot move it either, so only `attach
--force` and a new boot of the guest help. docs/promises.md does not list this wait. No data is at
risk.

Cause: Only the owner destages, and a caretaker steps in only for a host that is silent towards etcd
too (crates/protocol/src/disk/caretaker.rs). `repair_bytes_per_second` is low here to stand in for a
log that takes minutes to copy. A destination whose flash is 84% full waits for room first
(`Owner::away`).

Remedy: List it under "A disk can wait". To end it, let an owner that cannot reach its log hand the
claim to a holder until that has drained.
"""
# needs: cores=1 gib=1

import time

from cluster import Cluster
from common import K, M, attach, brief, connect, finish, read, say, show, within, write
from etcd_tools import cli


def is_read(has_migrated):
    with Cluster(
        hosts=3, netns=True, flash_size="128M", polling="never", array_iops=100, set="standbys=0"
    ) as c:
        config = c.dir / "tandem.toml"
        config.write_text(
            config.read_text().replace("[tuning]", "[tuning]\nrepair_bytes_per_second = 100000")
        )
        c.run("host", "reload")
        c.run("disk", "create", "d", "--size", "1G")
        n, owner = connect(attach(c, "h1")), "h1"
        for i in range(4000):
            assert write(n, i * 128 * K, b"A") == 0  # 40 s of this array's work
        if has_migrated:
            (owner,) = {"h2", "h3"} - set(show(c)["holders"])
            n = connect(c.run("disk", "migrate", "d", "--to", owner)["nbd"])
            assert write(n, 900 * M, b"B") == 0
            time.sleep(1)
        c.cut(owner, [h for h in c.hosts if h != owner])
        time.sleep(2)
        assert within(10, write, n, 901 * M, b"C") == 0
        done = within(35, read, n, 3500 * 128 * K)
        assert done in (None, (0, b"A" * 4 * K))
        say(f"migrated: {has_migrated}; read within 35 s: {bool(done)}; {brief(c)}")
        if not done:
            say("disk migrate:", cli(c, "disk", "migrate", "d", "--to", "h1", timeout=8))
        c.heal()
        assert within(20, read, n, 3500 * 128 * K) == (0, b"A" * 4 * K)
        return done


assert is_read(False)
finish(
    not is_read(True),
    "a disk that has migrated answers no read of its dirty data while its host is cut off from its peers",
)
