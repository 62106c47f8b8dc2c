"""A running libvirt guest is given a disk as the manual says, and can then not migrate. With
e2158fff it can. It shows in two ways:

- it booted with a shared disk, which is unplugged, removed, created again, named with `attach
--guest` and plugged in again;

- it booted with only a shared disk of Tandem's, gets a new one at its printed address, and is
migrated with `--xml` and the fixed address.

Promise: HOK8, B6, and front-ends.md, Addresses.

Cause: a3a6ab2d. `Identities::include` (crates/tandem/src/libvirt/identities.rs) goes by the list
from the boot. `--guest` does not renew it, and gives a shared disk no ticket. And a list that is
not empty is taken to mean that a hot-plugged disk could get a ticket, which a shared disk does not
have to give.
"""
# needs: cores=2 gib=2

import os
import subprocess

from cluster import Cluster
from common import attach, finish, say, wait
from libvirt_guests import counting, migration, ok, works
from libvirt_hosts import DISK, Libvirtd, domain

NEW = os.environ["TANDEM"]


def is_refused(binary, how):
    os.environ["TANDEM"] = binary
    with Cluster(hosts=2, flash_size="64M") as c, Libvirtd(c, "h1") as h1, Libvirtd(c, "h2") as h2:

        def create(name):
            c.run("disk", "create", name, "--size", "32M")
            c.run("disk", "set", name, "--shared")

        def device(socket):
            (file := c.dir / "device.xml").write_text(
                f"<disk type='vhostuser' device='disk'><driver name='qemu' type='raw' queues='2'/><source type='unix' path='/run/tandem/{socket}'/><target dev='vdb' bus='virtio'/></disk>"
            )
            return file

        def dump():
            return subprocess.check_output(
                ["virsh", "-c", h1.uri, "dumpxml example --migratable"], text=True
            )

        flags = "--live"
        if how == "replaced":
            c.run("disk", "create", DISK, "--size", "32M")
            create("data")
            file = device("data.vhost")
            ok(
                h1,
                f"create {domain(c, edit=lambda it: counting(it).replace('</devices>', file.read_text() + '</devices>'))}",
            )
            assert works(h1)
            ok(h1, f"detach-device example {file}")
            assert wait(20, lambda: "data.vhost" not in dump())
            c.run("disk", "detach", "data")
            c.run("disk", "remove", "data")
            c.raw("data").unlink()
            create("data")
            attach(c, "h1", "--guest", "example", disk="data")
            ok(h1, f"attach-device example {file}")
        else:
            create(DISK)
            ok(h1, f"create {domain(c, edit=counting)}")
            assert works(h1)
            c.run("disk", "create", "data", "--size", "32M")
            printed = os.path.basename(
                c.run("disk", "attach", "data", "--host", "h1")["vhost_user"]
            )
            ok(h1, f"attach-device example {device(printed)}")
            (c.dir / "moved.xml").write_text(dump().replace(printed, "data.vhost"))
            flags += f" --xml {c.dir}/moved.xml"
        assert works(h1)
        done, said = h1.virsh(migration(h2, flags=flags))
        say(binary, how, done, said)
        return not done


bad = [how for how in ("printed", "replaced") if is_refused(NEW, how)]
assert not any(is_refused(os.environ["PREVIOUS_TANDEM"], how) for how in bad)
finish(bad, f"a rightful guest cannot migrate after a hot-plug: {bad}")
