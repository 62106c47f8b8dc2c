"""libvirt migrates an NBD guest with `--postcopy`. The guest runs at the destination from the start
of that phase, but none of its writes is answered until the last page has been copied. It takes no
fault, and lasts as long as the memory takes. Under 0.4.0 the guest writes meanwhile.

Promise: B6 and HOK10, and 0.4.0's manual, which denies post-copy only to vhost-user.

Cause: since e9c7d50d `agrees_to_hand_over` (migration/switch_over.rs) keeps an NBD guest's disk
until the source's hook has run, and libvirt keeps the source's QEMU to serve pages.

Remedy: ask libvirt or QEMU for the source's state, or refuse post-copy in the manual.
"""
# needs: seconds=400 cores=2 gib=2

import os
import threading
import time

from cluster import Cluster
from common import finish, say, show, wait
from libvirt_guests import counting, migration, ok, works
from libvirt_hosts import DISK, Libvirtd, domain


def waits_throughout():
    with Cluster(hosts=3, flash_size="64M") as c, Libvirtd(c, "h1") as h1, Libvirtd(c, "h2") as h2:
        c.run("disk", "create", DISK, "--size", "32M")
        ok(h1, f"create {domain(c, 'domain-nbd.xml', counting)}")
        assert works(h1)
        ok(h1, "migrate-setspeed example 1")
        flags = "--live --postcopy --postcopy-bandwidth 2"
        said = []
        line = migration(h2, flags=flags)
        moving = threading.Thread(target=lambda: said.append(h1.virsh(line, 200)))
        moving.start()
        assert wait(40, lambda: time.sleep(1) or h1.virsh("migrate-postcopy example")[0]), said
        assert wait(30, lambda: "running" in h2.virsh("domstate example")[1])
        began = time.time()
        assert not said, said
        assert works(h2, 3, 150), said
        waited = time.time() - began
        moving.join()
        assert said[0][0] and show(c, DISK)["attached_to"] == "h2", said
        whole = time.time() - began
        say(f"post-copy took {whole:.0f} s, and three writes {waited:.1f} s")
        assert whole > 30
        return waited > 0.9 * whole


bad = waits_throughout()
os.environ["TANDEM"] = os.environ["TANDEM_BINARY"] = os.environ["TANDEM_0_4"]
assert not waits_throughout()
finish(bad, "a running guest's writes hung for the whole of post-copy")
