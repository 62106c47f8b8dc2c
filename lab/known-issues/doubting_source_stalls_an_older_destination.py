"""In mid-upgrade, libvirt migrates a guest from a new host to one of e2158fff. The destination's
daemon stalls for 7 s while memory is copied, and is well again before the switch-over. The
migration succeeds, but the guest's writes then hang for 20 s.

Promise: B6, HOK10, and that this release runs beside the one before.

Cause: a source in doubt (835549a1, migration/source.rs) answers `hand_over` with plain changes, and
counts on the destination to seize at a finish. e2158fff's only asks again, in a loop without a
pause.

Remedy: tell the source of a finish too, or doubt only destinations that know the rule.
"""
# needs: cores=2 gib=2

import os
import subprocess
import threading
import time

from cluster import Cluster, CommandError
from common import attach, brief, finish, say, wait
from libvirt_guests import counting, migration, ok, works
from libvirt_hosts import DISK, Libvirtd, domain


def case(old_hosts, is_void=False):
    with Cluster(hosts=3, flash_size="64M") as c:
        c.launches = os.environ["TANDEM_0_4"]
        for host in old_hosts:
            c.kill(host)
            c.start(host)
        c.launches = None
        c.run("disk", "create", DISK, "--size", "64M")
        with Libvirtd(c, "h1") as h1, Libvirtd(c, "h2") as h2:
            ok(h1, f"create {domain(c, edit=counting)}")
            assert works(h1)
            if is_void:
                for flag in "--shared", "--shared=false":
                    c.run("disk", "set", DISK, flag)
                    assert works(h1)
                c.run("disk", "migrate", DISK, "--to", "h2", "--from", attach(c, "h1", disk=DISK))
            ok(h1, "migrate-setspeed example 1")
            said = []
            moving = threading.Thread(target=lambda: said.append(h1.virsh(migration(h2))))
            moving.start()
            assert wait(
                30,
                lambda: "Memory bandwidth"
                in subprocess.run(
                    ["virsh", "-c", h1.uri, "domjobinfo example"], capture_output=True, text=True
                ).stdout,
            )
            c.pause("h2")
            time.sleep(7)
            c.resume("h2")
            time.sleep(4)
            ok(h1, "migrate-setspeed example 10000")
            assert wait(60, lambda: "running" in h2.virsh("domstate example")[1])
            began = time.time()
            ran = works(h2, 2, 45)
            waited = time.time() - began
            moving.join()
            say(
                f"old: {old_hosts}, void: {is_void}: {said}; the guest writes: {ran}, after {waited:.1f} s"
            )
            if not ran:
                say(brief(c, DISK))
                try:
                    c.run("disk", "migrate", DISK, "--finish", timeout=8)
                except CommandError as error:
                    say(error)
            return waited > 15


bad = [case(["h2"]), case(["h2"], True)]
assert not case(["h1", "h2"], True)
finish(
    any(bad),
    f"a rightful guest hung at a destination of the release before (valid ticket, void ticket): {bad}",
)
