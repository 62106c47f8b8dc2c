"""A guest of Nova's is suspended while etcd is away, nobody writes to its volume, and its resume is
refused. The volume has had a ticket, from a live migration or an earlier suspend, and the guest has
booted or hot-plugged it since. The control has etcd. This has libvirt and Nova's metadata, and no OpenStack.

Cause: the guest's boot has left the volume's ticket void, and only the report of the suspend issues
another (`nova::follow` in tandem/src/libvirt/nova.rs).

Remedy: give the volume a ticket at a boot too, which makes the next boot's writes need etcd.
"""
# needs: seconds=200 cores=2 gib=2

from cluster import Cluster
from common import finish, say
from libvirt_guests import ok
from libvirt_hosts import DISK, Libvirtd
from printed_guests import boot, counts_on, define


def is_refused(has_etcd: bool) -> bool:
    with Cluster(hosts=3, flash_size="64M") as c, Libvirtd(c, "h1") as h1:
        c.run("disk", "create", DISK, "--size", "32M")
        define(c, h1, c.run("disk", "attach", DISK, "--host", "h1"), novas=True)
        boot(h1)
        ok(h1, "managedsave example; start example; destroy example")
        boot(h1)
        assert counts_on(h1)
        if not has_etcd:
            c.kill("etcd")
        ok(h1, "managedsave example")
        if not has_etcd:
            c.start("etcd")
        done, said = h1.virsh("start example")
        say(said)
        assert counts_on(h1) if done else "present guest" in said
        return not done


assert not is_refused(has_etcd=True), "the control failed"
finish(is_refused(has_etcd=False), "a guest whose volume nobody had written to may not resume")
