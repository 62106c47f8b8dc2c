"""The array's pool is full, and refuses overwrites too, as one does that redirects writes or has a
snapshot. Guests go on from flash. Then one host dies.

- If it was the disk's owner, `host failover` fails, and the guest cannot be restarted until the
pool has room.

- If it was the mirror, and there are two fault domains, the guest's writes stop, although another
host in that domain is up and has room.

Release 0.3.0 goes on in both cases. Neither shows on a full Ceph pool, nor on a thin LUN that can
still overwrite the blocks that it has.

Breaks: B6, "A disk survives any host's death", B4 and F1. promises.md admits both as limits.

Cause: a new attachment, and a new mirror, count only once the journal's superblock names them
(crates/protocol/src/owner/array/superblock.rs), and the array refuses that write.

Remedy: while the array refuses it, let the ledger of a host that the superblock already names bear
witness to the new members. Give disks a standby in the mirror's own domain.
"""
# needs: seconds=300 cores=1 gib=1

import time

from arrays import WornFile, cli
from cluster import Cluster
from commands import detail
from common import attach, connect, finish, say, show, wait, within, write


def stops(victim, is_full):
    with Cluster(hosts=4, racks=4 if victim == "owner" else 2, flash_size="64M") as c:
        c.run("disk", "create", "d", "--size", "16M")
        c.kill("array")
        with WornFile(c.raw("d")) as pool:
            c.start("array")
            guest = connect(attach(c, "h1"))
            assert write(guest, 0, b"A") == 0
            if is_full:
                pool.set("full")
            time.sleep(1)
            assert within(10, write, guest, 0, b"B") == 0
            if victim == "owner":
                c.kill("h1")
                say("failover exits with", cli(c, "host", "failover", "h1", timeout=30)[0])
                goes_on = wait(25, lambda: show(c)["state"] == "write-back")
            else:
                c.kill(next(it for it in show(c)["holders"] if it != "h1"))
                goes_on = within(30, write, guest, 0, b"C") == 0
            say(f"{victim} dead, full: {is_full}:", detail(c))
            return not goes_on


assert not stops("owner", False) and not stops("mirror", False)
shown = [victim for victim in ("owner", "mirror") if stops(victim, True)]
finish(
    shown, f"on a full pool, a guest is not served after the death of its {' or its '.join(shown)}"
)
