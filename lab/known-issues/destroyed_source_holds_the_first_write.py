"""`virsh migrate` of an NBD guest is killed at the switch-over, and libvirt leaves the source's copy
paused. The operator destroys that copy before the guest has written at its destination. The
guest's first write then waits for `disk migrate --finish`. In the control it writes first.

Cause: once its copy is gone, libvirt cannot tell the source whether that had run again. See
journal/bugs/cut-at-switch-over-lets-a-stale-guest-win.md.

Remedy: none is known, since a copy that has run again must keep the disk.
"""
# needs: seconds=300 cores=1 gib=1

import subprocess

from cluster import Cluster
from commands import detail
from common import finish, say, wait
from libvirt_guests import migration, ok, works
from libvirt_hosts import DISK, Libvirtd, domain
from switch_overs import cable, writing


def break_a_migration(c: Cluster, source: Libvirtd, to: Libvirtd) -> None:
    """The guest arrives paused, so that the script can choose when it first writes."""
    uri = cable(c.dir / f"cable-{to.root.name}", to, lambda: virsh.kill())
    line = migration(to, flags="--live --suspend").replace(to.uri, uri)
    virsh = subprocess.Popen(["virsh", "--connect", source.uri, line])
    assert virsh.wait() == -9
    assert wait(30, lambda: "paused (user)" in ok(to, "domstate example --reason"))
    assert "paused" in ok(source, "domstate example")


with (
    Cluster(hosts=2, flash_size="64M", polling="never") as c,
    Libvirtd(c, "h1") as h1,
    Libvirtd(c, "h2") as h2,
):
    c.run("disk", "create", DISK, "--size", "32M")
    ok(h1, f"create {domain(c, 'domain-nbd.xml', writing)}")
    assert works(h1)
    break_a_migration(c, h1, h2)
    ok(h2, "resume example")
    assert works(h2, 3, 25), "the control failed"
    ok(h1, "destroy example")

    break_a_migration(c, h2, h1)
    ok(h2, "destroy example")
    ok(h1, "resume example")
    is_held = not works(h1, 3, 25)
    say(detail(c, DISK))
    if is_held:
        c.run("disk", "migrate", DISK, "--finish")
        assert works(h1), "`--finish` did not help"
finish(is_held, "a migrated guest's first write waited for `disk migrate --finish`")
