"""libvirt's connection breaks at the switch-over, and leaves an idle NBD guest at both ends. The
source's guest writes on, and its host dies. The copy then writes for the first time, takes the
disk, and overwrites what was acknowledged. That needs a source that could not end the migration:

- `silent`: its daemon cannot reach libvirt's read-only socket.

The control has that socket, and the copy gets errors.

Cause: the destination sees what it would see if the source had died just after a good switch-over.

Remedy: none that lets a rightful guest go on without an operator.
"""
# needs: seconds=300 cores=2 gib=2

import time

from cluster import Cluster
from common import finish, say
from libvirt_guests import count_on_disk, ok
from libvirt_hosts import DISK, Libvirtd
from printed_guests import boot, counts_on, define
from switch_overs import cable


def loses_writes(case: str) -> bool:
    with (
        Cluster(hosts=3, flash_size="64M") as c,
        Libvirtd(c, "h1") as h1,
        Libvirtd(c, "h2") as h2,
    ):
        c.run("disk", "create", DISK, "--size", "32M")
        # Without a generation and a tag, this is the disk's fixed address.
        define(c, h1, {"vhost_user": f"{DISK}.vhost"}, novas=False)
        boot(h1)
        assert counts_on(h1)
        if case == "silent":
            (h1.root / "run/libvirt/libvirt-sock-ro").unlink()
        to = cable(c.dir / "cable", h2, lambda: None)
        ok(h1, "migrate-setmaxdowntime example 1000")
        assert not h1.virsh(f"migrate --live example {to} --migrateuri unix://{h2.root}/memory")[0]
        assert [ok(it, "domstate example") for it in (h1, h2)] == ["running"] * 2
        acknowledged = [counts_on(h1) for _ in range(5)][-1]
        assert acknowledged
        time.sleep(5)
        c.kill("h1")
        h1.p.kill()
        if not counts_on(h2, 60):
            ok(h2, "destroy example")
            c.run("disk", "attach", DISK, "--host", "h2", "--force", timeout=60)
        stored = count_on_disk(c, "h2")
        say(case, f"- {acknowledged} acknowledged, {stored} on disk")
        return stored < acknowledged


assert not loses_writes("control"), "the control failed"
finish(loses_writes("silent"), "a stale copy has overwritten its source's acknowledged writes")
