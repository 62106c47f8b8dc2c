"""The fix of `change_freezes_a_cut_off_owner` (3c144122) leaves a window of over a second. A disk
has migrated while dirty, and its new host loses the peer network. A `disk set --copies` that begins
up to 1 s later still closes the epoch. Every request then waits for as long as the cut lasts, and
no holder drains the disk. In the control it begins 3 s later.

Promise: B4, DAT8, and changing-a-disk.md: "The guest waits briefly".

Cause: `check_log_is_within_reach` (crates/protocol/src/owner/change.rs) goes by the failure
detector, for which a silent holder is still up. The last steps probe the array and etcd, but no
holder.

Remedy: have the holders that the log depends on answer a ping in those last steps, and let a
blocked taker make way as a stranded owner does.
"""
# needs: seconds=400 cores=1 gib=1

import time

from cluster import Cluster
from common import K, M, attach, brief, connect, finish, read, say, show, wait, within, write
from etcd_tools import cli


def is_served(pause):
    """Returns whether a read of the old dirty data, and then a write, are answered while the cut lasts."""
    with Cluster(
        hosts=3, netns=True, flash_size="64M", polling="never", array_iops=100, set="standbys=0"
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
        c.cut(owner, [it for it in c.hosts if it != owner])
        time.sleep(pause)
        say(cli(c, "disk", "set", "d", "--copies", "3", timeout=15))
        data, error = (
            within(50, read, guest, 1150 * 128 * K),
            within(10, write, guest, 902 * M, b"D"),
        )
        say(f"after {pause} s: the read gives {data and data[0]}, and a write {error};", brief(c))
        c.heal()
        assert within(40, read, guest, 1150 * 128 * K) == (0, b"A" * 4 * K)
        return data is not None, error == 0


assert is_served(3) == (True, True)
finish(
    not is_served(0.5)[1],
    "a change that began half a second after a partition stopped all of the guest's requests for as long as that lasted",
)
