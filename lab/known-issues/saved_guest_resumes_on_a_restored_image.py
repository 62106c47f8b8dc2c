"""A guest on an ordinary RBD image has a managed save (as libvirt-guests makes when a host shuts
down), so `virsh list` shows it as shut off. The operator restores its disk in place by the steps of
backups.md: `detach`, `rbd snap rollback`, `attach --accept-restore`. `virsh start` then gives the
guest its saved memory, which belongs to the later state of the disk, and the guest writes that
state over the restored one. It takes no fault. On an image with room for a stamp, the same steps
refuse the start. This is not the known `rbd_rollback_goes_unnoticed`: here the operator has told
Tandem of the restore, and the disk serves exactly the snapshot, as it should.

Promise: HOK2 and install.md, Tickets ("the guest must not resume after anybody else has written to
them"). Images without a stamp are not among its exceptions.

Cause: only `give_up_log` (crates/protocol/src/takeover/restore.rs) voids the ticket, and
`attach_restored` (disk/commands.rs) gets there only if a stamp shows the roll-back. A plain detach,
which hands the volume to other writers, keeps the ticket too (`store_detach`).

Remedy: void the ticket at `--accept-restore` on a volume that has no stamp, or at every detach.
"""
# needs: cores=1 gib=1

import time

from arrays import Ceph
from cluster import Cluster
from common import attach, connect, finish, say
from libvirt_guests import count_on_disk, counting, ok, works
from libvirt_hosts import DISK, Libvirtd, domain


def start_after_restore(ceph, image, image_size):
    with Cluster(hosts=3, flash_size="64M") as c:
        c.run("disk", "add", DISK, "--volume", ceph.image(image, image_size), "--size", "16M")
        with Libvirtd(c, "h1") as h1:
            ok(h1, f"define {domain(c, edit=counting)}")

            def put(count):
                n = connect(attach(c, "h1", disk=DISK))
                assert (
                    n.request("write", 0, 512, b"%d\n" % count + bytes(511 - len(str(count))))[0]
                    == 0
                )
                n.close()
                time.sleep(0.3)

            put(100)
            c.run("disk", "detach", DISK)
            ceph.run(f"rbd snap create {image}@backup")
            put(500000)
            ok(h1, "start example")
            assert works(h1)
            ok(h1, "managedsave example")
            c.run("disk", "detach", DISK)
            ceph.run(f"rbd snap rollback --no-progress {image}@backup")
            attach(c, "h1", "--accept-restore", disk=DISK)
            assert count_on_disk(c, "h1") == 100
            started, said = h1.virsh("start example")
            say(image, started, said)
            if started:
                assert works(h1, 2)
                ok(h1, "destroy example")
            return count_on_disk(c, "h1")


with Ceph() as ceph:
    assert start_after_restore(ceph, "stamped", "17M") == 100
    found = start_after_restore(ceph, "ordinary", "16M")
finish(
    found > 500000,
    f"the guest resumed with memory from before the restore, and put count {found} over the restored 100",
)
