"""A disk is given in `<qemu:commandline>` as JSON with single quotes, which QEMU accepts, and which
needs no escapes in an XML attribute. The hook does not see it. The guest starts, since the disk is
still attached from loading its image, but it gets no ticket. Its saved memory can then be restored
twice, and overwrites newer data.

Promise: docs/install.md: the hook "acts on each disk of a guest whose socket is in the host's
socket_dir", "in a <disk> or in <qemu:commandline>", and "saved memory can be restored only once".

Cause: `in_argument` (crates/tandem/src/libvirt/domain.rs) does not split at `'`, so the word does
not start with `/`.

Remedy: split there too.
"""
# needs: cores=2 gib=1

import json
import re

from cluster import Cluster
from common import attach, finish, say
from libvirt_guests import count_on_disk, counting, ok, works
from libvirt_hosts import DISK, Libvirtd, domain


def as_json(quote):
    node = {
        "driver": "nbd",
        "node-name": "tandem0",
        "server": {"type": "unix", "path": f"/run/tandem/{DISK}.nbd"},
        "export": DISK,
        "reconnect-delay": 3600,
    }
    return lambda xml: re.sub(
        "'driver=nbd.*'", '"' + json.dumps(node).replace('"', quote) + '"', counting(xml)
    )


def restore_twice(c, h1, quote):
    """Returns the count that the first restore left, and the one after the second."""
    ok(h1, f"create {domain(c, 'domain-nbd.xml', as_json(quote))}")
    assert works(h1)
    ok(h1, "save example /run/saved")
    ok(h1, "restore /run/saved")
    assert works(h1, 60)
    ok(h1, "destroy example")
    written = count_on_disk(c, "h1")
    again = h1.virsh("restore /run/saved")
    say(f"with {quote}, the second restore:", again)
    if again[0]:
        assert works(h1, 2)
        ok(h1, "destroy example")
    return written, count_on_disk(c, "h1")


with Cluster(hosts=2, flash_size="64M") as c:
    c.run("disk", "create", DISK, "--size", "128M")
    attach(c, "h1", disk=DISK)
    with Libvirtd(c, "h1") as h1:
        written, found = restore_twice(c, h1, "&quot;")
        assert found == written
        written, found = restore_twice(c, h1, "'")
finish(
    found < written,
    f"saved memory was restored twice, and put count {found} over the acknowledged {written}",
)
