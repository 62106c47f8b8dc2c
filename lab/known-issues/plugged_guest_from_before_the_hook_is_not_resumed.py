"""A guest that is older than the hook hot-plugs a disk after `disk attach --guest` from another machine. Its managed
save is then refused until `disk attach --resume`, although nobody has written to the disk. The control boots under the hook.

Cause: only the hook, and a command on the guest's own host, can put a ticket in its definition
(`prepare_for_hot_plug` in tandem/src/guest/mod.rs).

Remedy: have the hook give a ticket to each running guest that lacks one, when libvirtd reconnects to it.
"""
# needs: seconds=120 cores=2 gib=2

import re
from pathlib import Path

from cluster import Cluster
from common import finish, say
from libvirt_guests import ok
from libvirt_hosts import DISK, Libvirtd, domain

DEVICE = re.compile("<disk .*?</disk>", re.DOTALL)


def is_refused(has_hook: bool) -> bool:
    with Cluster(hosts=3, flash_size="64M") as c, Libvirtd(c, "h1") as h1:
        c.run("disk", "create", DISK, "--size", "32M")
        device = c.dir / "device.xml"
        device.write_text(DEVICE.findall(domain(c).read_text())[0])
        ok(h1, f"define {domain(c, edit=lambda xml: DEVICE.sub('', xml, count=1))}")
        hook = Path(f"/proc/{h1.p.pid}/root/etc/libvirt/hooks/qemu.d/tandem")
        script = hook.read_text()
        hook.write_text(script if has_hook else "#!/bin/sh\n")
        ok(h1, "start example --paused")
        hook.write_text(script)
        c.run("disk", "attach", DISK, "--host", "h1", "--guest", "example")
        ok(h1, f"attach-device example {device}")
        ok(h1, "managedsave example")
        done, said = h1.virsh("start example")
        say(said)
        assert done or "present guest" in said
        return not done


assert not is_refused(has_hook=True), "the control failed"
finish(
    is_refused(has_hook=False),
    "a guest that is older than the hook is refused its own managed save",
)
