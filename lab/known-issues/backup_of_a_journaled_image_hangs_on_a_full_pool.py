"""While a Ceph pool is full, `tandem backup` of a disk whose image has `journaling` never ends.

docs/ceph.md says that Tandem goes on reading such an image, and it does: `nbdcopy --no-extents` copies the same checkpoint at once. Only the
question for holes waits, until the pool has room. That is just when the dirty data can reach no array, and a backup is most wanted.

Promise: none of the five. The wait is not among those of docs/promises.md, and `status` does not say why the backup waits.

Cause: `ArrayOp::Holes` in crates/array/src/rbd/tenure.rs calls `rbd_diff_iterate2`, which first flushes the image. That waits for the destage
write which the full pool is holding back. `Writer::check_read` fails only ranges that a durable write has hidden.

Remedy: report no holes while the `Writer` holds any write back, and give the call up after a second, as `find_holes` does on a LUN.
"""
# needs: seconds=240 cores=2 gib=3

import subprocess

from arrays import Ceph, cli
from cluster import Cluster
from common import M, attach, connect, finish, say, show, wait, write

with Ceph() as ceph, Cluster(hosts=3, flash_size="128M", polling="never") as c:
    ceph.image("journaled", "32M", "--image-feature layering,exclusive-lock,journaling")
    ceph.image("plain", "32M")
    guests = {}
    for name in "journaled", "plain":
        c.run("disk", "add", name, "--volume", ceph.uri(name), timeout=60)
        guests[name] = connect(attach(c, "h1", disk=name))
        assert cli(c, "backup", name, "--to", c.dir / f"before-{name}")[0] == 0, (
            "the control failed"
        )

    for level in "nearfull", "backfillfull", "full":
        ceph.run(f"ceph osd set-{level}-ratio 0.0001")
    assert wait(60, lambda: ",full" in ceph.run("ceph osd pool ls detail"))
    for name, guest in guests.items():
        assert write(guest, 16 * M, b"B") == 0
        assert wait(40, lambda: "out of space" in (show(c, name)["detail"] or ""))
    assert cli(c, "backup", "plain", "--to", c.dir / "full-plain")[0] == 0, "the control failed"

    export = c.run("disk", "checkpoint", "journaled", "--job", "look")
    export = export.get("nbd") or export["disks"]["journaled"]["nbd"]
    subprocess.run(["nbdcopy", "--no-extents", export, "null:"], check=True, timeout=30)
    c.run("disk", "checkpoint", "journaled", "--job", "look", "--release")
    say("all of the journaled image can be read")

    code, said = cli(c, "backup", "journaled", "--to", c.dir / "full-journaled", timeout=40)
    say(said)
    finish(code, "a backup of a journaled image waits for as long as its pool is full")
