"""The fix of `stranded_owner_never_serves_again` (8e403be2) misses the plainest partition: the
whole peer network fails, as with one switch, while all hosts keep etcd and the array. A disk has
migrated, so its older dirty data is on its old hosts and its newer on the new ones. The guest's
writes go on, until one read has waited 4 s. The owner then closes its epoch for a drain that no
holder can do, and cannot open it again. Every request waits for as long as the outage lasts. In the
controls there is no such read, or only the owner is cut off.

Promise: architecture.md, Going round a slow part: the owner "stays if no holder could reach the
whole log". B4: without peers, writes fall back to write-through.

Cause: `Owner::is_log_beyond_the_cut` (crates/protocol/src/owner/isolation.rs) adds up what all
silent holders have, and so assumes that they reach one another. `Stranding::let_a_holder_drain`
still falls back on an ordinary takeover, which needs the whole log.

Remedy: let an owner whose try was of no use reopen its closed epoch with the same gaps. Or make way
only once a holder has said, through etcd, that it reaches the whole log.
"""
# needs: seconds=300 cores=1 gib=1

import time

from cluster import Cluster
from common import M, brief, connect, fill, finish, read, say, within, write
from etcd_tools import cli, new_disk

OLD, NEW = ["h1", "h2", "h3"], ["h4", "h5", "h6"]


def freezes(cut_off, reads=True):
    with Cluster(
        hosts=6,
        netns=True,
        flash_size="64M",
        polling="never",
        array_iops=25,
        set="repair_bytes_per_second=1000000",
    ) as c:
        for host in NEW:
            c.run("host", "evacuate", host)
        fill(new_disk(c, "d", "h1", size="32M"), 20, b"A")
        for host in NEW:
            c.run("host", "resume", host)
        for host in OLD:
            cli(c, "host", "evacuate", host, timeout=1)  # so that h4 chooses h5 and h6
        guest = connect(c.run("disk", "migrate", "d", "--to", "h4")["nbd"])
        assert write(guest, 24 * M, b"B") == 0
        for host in cut_off:
            c.cut(host, [it for it in c.hosts if it != host])
        for host in OLD:
            c.run("host", "resume", host)
        time.sleep(2)
        assert within(10, write, guest, 25 * M, b"C") == 0
        if reads:
            within(8, read, guest, 19 * M)
        else:
            time.sleep(8)
        error = within(60, write, guest, 26 * M, b"D")
        say(
            f"{cut_off} without peers, {reads=}: a write",
            "gets no answer in a minute:" if error is None else f"ends with {error}:",
            brief(c),
        )
        return error != 0


assert not freezes(["h4"]) and not freezes(NEW + OLD, reads=False)
finish(
    freezes(NEW + OLD),
    "in an outage of the peer network, an owner that was serving made way for a drain that nobody could do, and then served nothing",
)
