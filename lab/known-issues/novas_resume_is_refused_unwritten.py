"""A guest of Nova's is suspended, nobody writes to its volume, and its resume is refused. 0.4.0
resumed it. The volume has had a ticket, from a live migration or an earlier suspend, and

- `upgrade`: in a rolling upgrade, the guest moves to an upgraded host and on to one that is not.
  It is suspended there, as libvirt-guests does it, and that host is upgraded. It takes no fault.
- `no_etcd`: etcd is away at the suspend, and back for the resume.

The control has none of those. This has libvirt and Nova's metadata, and no OpenStack.

Cause: `nova::follow` (tandem/src/libvirt/nova.rs) asks for a ticket that only its own `release`
gives, and the running guest's own writes have left the volume's void.

Remedy: give the run its ticket at `started`, and pass a definition whose hook could give none.
"""
# needs: seconds=300 cores=2 gib=2

import os

from cluster import Cluster
from common import finish, say
from libvirt_guests import ok
from libvirt_hosts import DISK, Libvirtd
from printed_guests import boot, counts_on, define, prepare_move

NEW, OLD = os.environ["TANDEM"], os.environ["TANDEM_0_4"]


def set_hook(host, program):
    (host.root / "bin/tandem").unlink(missing_ok=True)
    (host.root / "bin/tandem").symlink_to(program)


def upgrade(c, host):
    c.kill(host.root.name)
    c.launches = NEW
    c.start(host.root.name)
    set_hook(host, NEW)


def move(c, source, to, address):
    address, line = prepare_move(c, source, to, address)
    ok(source, f"{line} --undefinesource")
    assert counts_on(to)
    c.run("disk", "migrate", DISK, "--finish")
    return address


def is_refused(case):
    cluster = Cluster(hosts=3, flash_size="64M")
    if case == "upgrade":
        cluster.binary = cluster.launches = OLD
    with cluster as c, Libvirtd(c, "h1") as h1, Libvirtd(c, "h2") as h2:
        c.run("disk", "create", DISK, "--size", "32M")
        address = c.run("disk", "attach", DISK, "--host", "h1")
        define(c, h1, address, novas=True)
        boot(h1)
        assert counts_on(h1)
        if case == "upgrade":
            upgrade(c, h2)
        address = move(c, h2, h1, move(c, h1, h2, address))
        ok(h1, "managedsave example; start example")
        assert counts_on(h1)
        if case == "no_etcd":
            c.kill("etcd")
        ok(h1, "managedsave example")
        if case == "no_etcd":
            c.start("etcd")
        if case == "upgrade":
            upgrade(c, h1)
        done, said = h1.virsh("start example")
        say(case, "-", said)
        assert not done or counts_on(h1)
        return not done


assert not is_refused("control"), "the control failed"
bad = [it for it in ("upgrade", "no_etcd") if is_refused(it)]
finish(bad, f"a suspended guest whose volume nobody had written to may not resume: {bad}")
