"""A host loses Tandem's network, and its idle guest is migrated away with `virsh migrate`, which
succeeds. The guest's writes at the destination wait, and still do after the network is back, until
`disk migrate --finish`. In the control the cut comes once the source has seen the intent.
HOW=stopped has the daemon down instead, and etcd paused at the migration's end.

Cause: the hook only renames `DISK.leaving`, which the source's daemon writes once it has read the
intent. Without that note and without etcd, the hook's word is dropped.
"""
# needs: seconds=280 cores=2 gib=1

import os
import re
import subprocess
import time
from unittest import mock

from cluster import Cluster
from commands import detail
from common import finish, say, wait
from libvirt_guests import console, migration, ok
from libvirt_hosts import DISK, Libvirtd, domain
from printed_guests import SERIAL, counts_on

HOW, EXAMPLE = os.environ.get("HOW", "cut"), os.environ.get("EXAMPLE", "domain-nbd.xml")


def libvirtd(c: Cluster, host: str) -> Libvirtd:
    """In its host's network, so that a cut concerns the hook too."""
    enter, popen = ["nsenter", f"--net=/run/netns/{c.processes[host]['netns']}"], subprocess.Popen

    def start(argv, **options):
        return popen(enter * (argv[0] == "setpriv") + argv, **options)

    with mock.patch("subprocess.Popen", start):
        return Libvirtd(c, host)


def with_shell(xml: str) -> str:
    xml = re.sub("<serial.*</serial>", SERIAL, xml).replace("job=churn", "job=sh")
    return xml.replace("'MiB'>256<", "'KiB'>262152<")


def is_held(is_early: bool) -> bool:
    cluster = Cluster(hosts=3, netns=True, flash_size="64M", polling="never")
    with cluster as c, libvirtd(c, "h1") as h1, libvirtd(c, "h2") as h2:
        c.run("disk", "create", DISK, "--size", "32M")
        ok(h1, f"create {domain(c, EXAMPLE, with_shell)}")
        assert wait(120, lambda: "job control" in console(h1)) and counts_on(h1) == 1
        others = [it for it in c.processes if it != "h1" and c.processes[it].get("address")]
        etcd = [it for it in others if "etcd" in it] * (HOW == "stopped")

        def strike() -> None:
            c.kill("h1") if HOW == "stopped" else c.cut("h1", etcd_only or others)

        etcd_only = [it for it in others if "etcd" in it] * (HOW == "etcd")
        if is_early:
            strike()
            time.sleep(15)
        ok(h1, "migrate-setspeed example 10")
        virsh = subprocess.Popen(["virsh", "--connect", h1.uri, migration(h2)])
        assert wait(40, lambda: virsh.poll() is not None or "paused" in h2.virsh("list")[1])
        time.sleep(4)
        assert virsh.poll() is None, "the migration has ended too soon"
        if not is_early:
            strike()
        for it in etcd:
            c.pause(it)
        assert virsh.wait() == 0
        for it in etcd:
            c.resume(it)
        say("migrated; a write during the fault:", counts_on(h2, 25))
        c.start("h1") if HOW == "stopped" else c.heal()
        count = counts_on(h2, 45)
        say("a write after it:", count, detail(c, DISK))
        if count is None:
            c.run("disk", "migrate", DISK, "--finish")
            assert counts_on(h2), "`--finish` did not help"
        return count is None


if not os.environ.get("NO_CONTROL"):
    assert not is_held(is_early=False), "the control failed"
finish(is_held(is_early=True), "a guest that libvirt had migrated waited for `--finish`")
