"""A host dies, and a spare disk of its is failed over. A guest then arrives at the disk's new host,
or is restored there. `disk attach --guest` succeeds for it, but its hot-plug is hung up on, for as
long as the dead host stays away. `disk show` calls the guest an incoming QEMU that may have been
forced out.

Promise: docs/front-ends.md, Addresses: `--guest` "admits the one QEMU whose -name is GUEST".
docs/install.md: "Then plug the disk in at its fixed address".

Cause: `judge_qemu` (crates/frontend/src/frontends/gate.rs) takes an incoming QEMU for a hot-plug
only if it is older than the attachment. It does not ask `has_admitted`, and `Resumption::Plug` does
not call `admit_incoming`.

Remedy: let in the process that `--guest` has admitted.
"""
# needs: cores=2 gib=1

from cluster import Cluster
from common import attach, brief, finish, say
from libvirt_guests import counting, ok, works
from libvirt_hosts import DISK, Libvirtd, domain

PORTS = (
    "<controller type='pci' model='pcie-root'/>"
    + "<controller type='pci' model='pcie-root-port'/>" * 7
)


def plug(c, h1, disk, target):
    c.run("disk", "attach", disk, "--host", "h1", "--guest", "example")
    (
        c.dir / "device.xml"
    ).write_text(f"""<disk type='network' device='disk'><driver name='qemu' type='raw'/><target dev='{target}' bus='virtio'/>
        <source protocol='nbd' name='{disk}'><host transport='unix' socket='/run/tandem/{disk}.nbd'/></source></disk>""")
    return h1.virsh(f"attach-device example {c.dir}/device.xml --live")


with Cluster(hosts=4, flash_size="64M") as c:
    for disk in DISK, "one", "two":
        c.run("disk", "create", disk, "--size", "64M")
    for disk in "one", "two":
        attach(c, "h4", disk=disk)
    c.kill("h4")
    c.run("host", "failover", "h4", "--to", "h1")
    with Libvirtd(c, "h1") as h1:
        ok(
            h1,
            f"define {domain(c, edit=lambda xml: counting(xml).replace('<devices>', '<devices>' + PORTS))}",
        )
        ok(h1, "start example")
        assert works(h1)
        control = plug(c, h1, "one", "vdb")
        say("control, a guest that has booted here:", control)
        assert control[0]
        ok(h1, "managedsave example")
        ok(h1, "start example")
        assert works(h1)
        case = plug(c, h1, "two", "vdc")
        say("the same guest, restored:", case, brief(c, "two")["detail"])
finish(not case[0], "the guest that `--guest` had admitted was refused its hot-plug")
