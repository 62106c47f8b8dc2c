"""A host loses its storage network, which has the array, the other hosts and etcd, and is still
reached by the operator. Its guest can write nothing. `status` does not say `host-isolated`, and
`host list --problem host-isolated` is empty. It says `etcd-unreachable`, whose page in the runbook
says that running disks carry on, and not to move the disks. In the same way, a host's
`flash-failing` is hidden for as long as etcd is down.

Breaks: OBS6 (a host that reaches nobody is `host-isolated`), OBS3 (each listed problem appears when
its cause holds) and OBS7.

Cause: `trouble_of` (crates/admin/src/view.rs) gives a host only the first of its troubles, and
etcd's comes first.

Remedy: let a host have several.
"""
# needs: cores=1 gib=1

import contextlib
import subprocess
import time

from common import FaultyFile, finish, say, wait
from installed_site import Site
from nbd_loads import CheckingClient


def cut(s, machines):
    rules = "flush ruleset\n" + "".join(
        f"table ip cut {{ chain {way} {{ type filter hook {way} priority 0; ip {side} {s.ip(n)} drop; }}; }}\n"
        for n in machines
        for way, side in (("input", "saddr"), ("output", "daddr"))
    )
    subprocess.run(s.machine(11) + ["nft", "-f", "-"], input=rules, text=True, check=True)


def is_named(s, code, host):
    found = wait(
        20, lambda: s.t("host", "list", "--problem", code, "--quiet")[1].split()[:1] == [host]
    )
    say(code, "names", host if found else "nobody", "among", s.problems())
    return found


with contextlib.ExitStack() as mounts, Site(members=(8,), flash="64M") as s:
    s.kill("h3")
    flash = mounts.enter_context(FaultyFile(s.etc("h3") / "flash"))
    s.start("h3")
    guest, other = (
        CheckingClient(s.disk("d", "h1"), pause=0.02),
        CheckingClient(s.disk("e", "h3"), pause=0.02),
    )
    time.sleep(2)
    cut(s, [9, 12, 13])
    assert is_named(s, "host-isolated", "h1"), "the control failed: a host that still reaches etcd"
    cut(s, [])
    assert s.settled(60)
    cut(s, [8, 9, 12, 13])
    assert is_named(s, "etcd-unreachable", "h1")
    before = guest.done
    isolated = is_named(s, "host-isolated", "h1")
    say("its guest got", guest.done - before, "answers meanwhile")
    say(s.t("status")[1])
    cut(s, [])
    flash.set("eio")
    assert is_named(s, "flash-failing", "h3"), "the control failed: failing flash while etcd is up"
    s.kill("etcd8")
    time.sleep(3)
    failing = is_named(s, "flash-failing", "h3")
finish(
    not (isolated and failing),
    f"for a host without etcd, status names host-isolated: {bool(isolated)}, and flash-failing: {bool(failing)}",
)
