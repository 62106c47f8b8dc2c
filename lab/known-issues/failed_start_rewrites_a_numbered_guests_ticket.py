"""Guests are named by numbers, as many managers name them. A start of another guest fails, and
libvirt had given that run the id that is the first one's name. The running guest's ticket is
overwritten. It can no longer migrate, and its saved memory is refused. The guest that fails need
not have a disk of Tandem's. Plain use.

Promise: HOK6: a start that fails leaves the old ticket valid. HOK4, HOK5.

Cause: `set_later` (crates/tandem/src/libvirt/metadata.rs) gives `virsh metadata` the run's id. When
no run has that id any more, virsh takes it for a name.

Remedy: write the id so that no guest is likely to be called so (virsh parses `+0000000002`), or
check `virsh domuuid` first.
"""
# needs: cores=2 gib=1

import re
import time

from cluster import Cluster
from common import finish, say
from libvirt_guests import counting, migration, ok, works
from libvirt_hosts import DISK, Libvirtd, domain


def case(name):
    with Cluster(hosts=2, flash_size="64M") as c:
        c.run("disk", "create", DISK, "--size", "16M")
        with Libvirtd(c, "h1") as h1, Libvirtd(c, "h2") as h2:
            ok(
                h1,
                f"create {domain(c, 'domain.xml', lambda xml: counting(xml).replace('>example<', f'>{name}<'))}",
            )
            assert works(h1)

            def broken(xml):
                return re.sub("<disk type='vhostuser'.*?</disk>", "", xml, 1, re.S).replace(
                    "/vmlinuz", "/missing"
                )

            assert not h1.virsh(f"create {domain(c, 'domain.xml', broken)}")[0]
            time.sleep(5)
            moved = h1.virsh(migration(h2, name))
            say(f"the migration of {name}:", moved)
            host = h2 if moved[0] else h1
            ok(host, f"save {name} /run/saved")
            back = host.virsh("restore /run/saved")
            say("its restore:", back)
            return moved[0] and back[0]


assert case("vm2")
finish(not case("2"), "another guest's failed start cost a running guest its ticket")
