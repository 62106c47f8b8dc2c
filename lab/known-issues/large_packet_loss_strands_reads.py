"""A disk has migrated while dirty, and packets of over 1,000 bytes from its peers no longer reach
its new host, as with a wrong MTU. Reads of the old dirty data wait for as long as that lasts, and
nothing is destaged. If the same links are cut altogether (the control), a holder drains the disk
and the guest goes on.

Promise: DAT8: an owner that is cut off from every holder of its dirty data lets a holder drain the
disk. DAT7 and architecture.md, Going round a slow part, name dropped large packets as a fault that
disks go round. The audit demands no service under it, and promises.md lists no such wait.

Cause: `Owner::cut_off_holders` (crates/protocol/src/owner/isolation.rs) counts only holders that
answer no ping, and pings are small. If a broken connection does make it give way,
`let_a_holder_drain` (disk/stranded.rs) takes the disk back at the first pong.

Remedy: judge a holder by its replies with records.
"""
# needs: seconds=400 cores=1 gib=1

import time

from cluster import Cluster
from common import K, M, attach, brief, connect, finish, read, say, show, wait, within, write


def is_served(how):
    """Returns whether a read of the old dirty data, and then a write, are answered while the cut lasts."""
    with Cluster(
        hosts=3, netns=True, flash_size="128M", polling="never", array_iops=100, set="standbys=0"
    ) as c:
        config = (
            c.dir / "tandem.toml"
        )  # These stand in for a log that takes minutes to copy, and seconds to index.
        config.write_text(
            config.read_text().replace(
                "[tuning]", '[tuning]\nrepair_bytes_per_second = 100000\nindex_load_pause = "2s"'
            )
        )
        c.run("host", "reload")
        c.run("disk", "create", "d", "--size", "1G")
        guest = connect(attach(c, "h1"))
        for i in range(1200):
            assert write(guest, i * 128 * K, b"A") == 0  # 12 s of this array's work
        (owner,) = {"h2", "h3"} - set(show(c)["holders"])
        guest = connect(c.run("disk", "migrate", "d", "--to", owner)["nbd"])
        assert write(guest, 900 * M, b"B") == 0
        assert wait(20, lambda: show(c)["dirty_bytes"])
        peers = [it for it in c.hosts if it != owner]
        if how == "control":
            c.cut(owner, peers)
        else:
            addresses = ", ".join(c.processes[it]["address"].split(":")[0] for it in peers)
            c._nft(
                owner,
                "-f",
                "-",
                script="table inet tandem_cut { chain inward { type filter hook input priority -10; ip saddr { %s } meta length > 1000 drop; }\n}\n"
                % addresses,
            )
            c._cut.add(owner)
        time.sleep(2)
        assert within(10, write, guest, 901 * M, b"C") == 0
        data, error = (
            within(50, read, guest, 1150 * 128 * K),
            within(10, write, guest, 902 * M, b"D"),
        )
        say(f"{how}: the read gives {data and data[0]}, and a write {error};", brief(c))
        c.heal()
        assert within(40, read, guest, 1150 * 128 * K) == (0, b"A" * 4 * K)
        return data is not None, error == 0


assert is_served("control") == (True, True)
finish(
    not is_served("large packets")[0],
    "no holder drained the disk, and its reads waited, while only pings got through",
)
