"""An owner is cut off from every holder of its dirty data. In the second of these cases it never
lets a holder drain the disk, so reads wait for as long as the cut lasts. The first is fixed.

- `loading`: the cut comes while the index is loading, after a fail-over or a migration.

- `migrate`: the operator tries to move the guest off that host. `migrate --to` times out, and
leaves its intent on record.

Promise: DAT8: "If an owner is cut off from every holder of its dirty data, a holder drains the disk
after reads have waited 4 s, and the guest then goes on with no error." Neither case is among its
exceptions.

Cause: `Owner::stranded` (crates/protocol/src/owner/isolation.rs) requires that no migration is on
record, even if the destination has never reached the source.

Remedy: do not let an intent that nobody follows prevent the drain.
"""
# needs: seconds=400 cores=1 gib=1

import time

from cluster import Cluster
from common import K, M, attach, brief, connect, finish, read, say, show, wait, within, write
from etcd_tools import cli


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
        guest = connect(
            attach(c, owner, "--force")
            if how == "loading"
            else c.run("disk", "migrate", "d", "--to", owner)["nbd"]
        )
        assert write(guest, 900 * M, b"B") == 0
        if how != "loading":
            assert wait(20, lambda: show(c)["dirty_bytes"])
        c.cut(owner, [it for it in c.hosts if it != owner])
        time.sleep(2)
        assert within(10, write, guest, 901 * M, b"C") == 0
        if how == "migrate":
            say(cli(c, "disk", "migrate", "d", "--to", "h1", timeout=4))
        if how == "resize":
            say(cli(c, "disk", "resize", "d", "--size", "2G", timeout=15))
        if how == "copies":
            say(cli(c, "disk", "set", "d", "--copies", "3", timeout=15))
        data, error = (
            within(50, read, guest, 1150 * 128 * K),
            within(10, write, guest, 902 * M, b"D"),
        )
        say(f"{how}: the read gives {data and data[0]}, and a write {error};", brief(c))
        c.heal()
        assert within(40, read, guest, 1150 * 128 * K) == (0, b"A" * 4 * K)
        return data is not None, error == 0


assert is_served("control") == (True, True)
waiting = [how for how in ("loading", "migrate") if not is_served(how)[0]]
finish(
    waiting,
    f"no holder drained the disk of an owner that was cut off from its log, and its reads waited: {waiting}",
)
