"""A guest unplugs a shared disk, and plugs in a new one of the same name. It is saved, and its
restore is refused until `disk attach --resume`. In the control it plugs the same disk in again.

Cause: its definition keeps the old disk's tag, which only the hook can change. See
journal/bugs/saved-guest-resumes-on-another-disk.md.

Remedy: none is known, short of giving the daemon libvirt's rights.
"""
# needs: cores=1 gib=1

from pathlib import Path

from cluster import Cluster
from common import finish, say, wait
from libvirt_guests import counting, ok, works
from libvirt_hosts import DISK, Libvirtd, domain

DEVICE = """<disk type='vhostuser' device='disk'><driver name='qemu' type='raw' queues='2'/>
    <source type='unix' path='/run/tandem/{}'/><target dev='vdb' bus='virtio'/></disk>"""


def create(c):
    c.run("disk", "create", "data", "--size", "16M")
    c.run("disk", "set", "data", "--shared")


def is_restored(c, h1, replaces):
    ok(h1, "detach-disk example vdb --live")
    assert wait(30, lambda: "vdb" not in ok(h1, "domblklist example"))
    if replaces:
        c.run("disk", "detach", "data")
        c.run("disk", "remove", "data")
        c.raw("data").unlink()
        create(c)
    printed = c.run("disk", "attach", "data", "--host", "h1")["vhost_user"]
    (c.dir / "data.xml").write_text(DEVICE.format(Path(printed).name))
    ok(h1, f"attach-device example {c.dir}/data.xml")
    assert works(h1, 20)
    ok(h1, "managedsave example")
    done, said = h1.virsh("start example")
    say(said)
    return done and works(h1)


with Cluster(hosts=2, flash_size="64M") as c, Libvirtd(c, "h1") as h1:
    c.run("disk", "create", DISK, "--size", "32M")
    create(c)
    devices = DEVICE.format("data.vhost") + "</devices>"
    xml = domain(c, edit=lambda it: counting(it).replace("</devices>", devices))
    ok(h1, f"define {xml}")
    ok(h1, "start example")
    assert works(h1)
    assert is_restored(c, h1, replaces=False), "the control failed"
    if is_refused := not is_restored(c, h1, replaces=True):
        c.run("disk", "attach", "data", "--host", "h1", "--resume")
        ok(h1, "start example")
finish(is_refused, "a rightful guest was restored only after `disk attach --resume`")
