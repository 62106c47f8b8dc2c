"""A guest at a printed address is stopped, its disk is sent after it with `disk migrate --to`, and
it boots at the new address. Its first write waits for `--finish`, although the source is healthy
and has no client. The control is 0.5.0, where that write moves the disk.

Cause: `incoming_run` takes every QEMU for a migrated one, even without `-incoming`, and a source
with no guest answers `Finding::Unknown` for ever.
"""
# needs: seconds=200 cores=1 gib=1

import os

from cluster import Cluster
from commands import detail
from common import finish, say
from libvirt_guests import ok
from libvirt_hosts import DISK, Libvirtd
from printed_guests import boot, counts_on, define


def is_held(binary: str) -> bool:
    cluster = Cluster(hosts=3, flash_size="64M", polling="never")
    cluster.binary = cluster.launches = binary
    with cluster as c, Libvirtd(c, "h1") as h1, Libvirtd(c, "h2") as h2:
        c.run("disk", "create", DISK, "--size", "32M")
        define(c, h1, c.run("disk", "attach", DISK, "--host", "h1"), novas=True)
        boot(h1)
        assert counts_on(h1)
        ok(h1, "destroy example")
        define(c, h2, c.run("disk", "migrate", DISK, "--to", "h2"), novas=True)
        boot(h2)
        count = counts_on(h2, 30)
        say(count, detail(c, DISK))
        if count is None:
            c.run("disk", "migrate", DISK, "--finish")
            assert counts_on(h2), "`--finish` did not help"
        return count is None


assert not is_held(os.environ["PREVIOUS_TANDEM"]), "the control failed"
finish(is_held(os.environ["TANDEM"]), "a guest that booted under an intent waited for `--finish`")
