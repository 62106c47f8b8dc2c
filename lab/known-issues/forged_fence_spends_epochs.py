"""A guest writes a made-up copy of a LUN's fence where a smaller disk would have it. Its disk is
removed, and the LUN is added at that size, with the `--accept-loss` that `disk add` asks for. The
new disk has used nearly half of its 2^28 epochs. In the control the guest writes zeros.

Cause: such a copy may be that of a disk which etcd has lost, whose owner must not outrank the new
one. See journal/bugs/guest-forges-superblock-for-add.md.

Remedy: none is known.
"""
# needs: cores=1 gib=1

from arrays import Tgt, sparse
from cluster import Cluster
from commands import add_lun
from common import M, attach, connect, finish, show
from fences import copy_of_a_fence

FORGED = (1 << 27) - 1000


def next_disks_epoch(data):
    with Cluster(hosts=2, flash_size="64M") as c, Tgt(sparse(c.dir / "lun", 200 * M)) as san:
        add_lun(c, san.uri(), "128M")
        guest = connect(attach(c, "h1"))
        assert guest.request("write", 80 * M, 512, data.ljust(512, b"\0"))[0] == 0
        c.run("disk", "detach", "d", "--force")
        c.run("disk", "remove", "d")
        add_lun(c, san.uri(), "16M", "--accept-loss")
        attach(c, "h1")
        return show(c)["epoch"]


assert next_disks_epoch(b"") < FORGED // 100, "the control failed"
epoch = next_disks_epoch(copy_of_a_fence(FORGED))
finish(epoch >= FORGED, f"an earlier guest's data made a new disk begin at epoch {epoch}")
