"""In mid-upgrade, a host that still runs 0.3.0 dies, and its disk on a LUN fails over to an
upgraded host. The old host comes back. Every host is up and nothing is underprotected, but `tandem
status --check` fails with `stale-sessions`, and only that host's upgrade ends this. The manual asks
for a check that succeeds before each host, so its loop, `until tandem status --check; do sleep 1;
done`, never ends. `status` points to `disk vouch`, and does not say that upgrading the host is
enough. A `disk attach --force` from a live host of 0.3.0 does the same.

Promise: upgrades.md: "check that `tandem status --check` succeeds: every host is up, and nothing is
underprotected", and its steps in "A new version, under running guests" (UPG1).

Cause: `Entry::list_login` (crates/protocol/src/entry/logins.rs) lists the old owner without an
initiator, so only that host, under a later release, can take itself off the list.
crates/admin/src/problems.rs reports that as a warning, which fails the check.

Remedy: Make it a notice while the listed host runs 0.3.0, or unlist a host that has restarted
since, or say in upgrades.md what to do.
"""
# needs: seconds=300 cores=1 gib=1

import os
import tempfile

from cluster import Cluster
from common import M, attach, connect, finish, say, tgt, wait, write
from etcd_tools import cli, stop_cleanly

PREVIOUS = os.environ["PREVIOUS_TANDEM"]


def check_succeeds(dies_on_old_release):
    c = Cluster(hosts=3, flash_size="64M")
    c.launches = PREVIOUS
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as lun:
        os.truncate(lun.name, 100 * M)
        with tgt(lun.name) as target, c:
            c.run(
                "disk",
                "add",
                "d",
                "--volume",
                target + "1",
                "--size",
                "16M",
                "--allow-preempt-without-abort",
            )
            c.launches = None
            for host in ["h2"] if dies_on_old_release else ["h1", "h2"]:
                stop_cleanly(c, host)
                c.start(host)
            n = connect(attach(c, "h1"))
            assert write(n, 0, b"A") == 0
            n.close()
            c.kill("h1")
            c.run("host", "failover", "h1", "--to", "h2")
            c.launches = PREVIOUS if dies_on_old_release else None
            c.start("h1")
            is_well = wait(60, lambda: cli(c, "status", "--check")[0] == 0)
            say(
                "`status --check`",
                "succeeds"
                if is_well
                else "fails for a minute: " + cli(c, "status")[1].splitlines()[0],
            )
            assert is_well or "stale-sessions" in cli(c, "status")[1]
            return is_well


assert check_succeeds(dies_on_old_release=False)
is_explained = "stale-sessions" in open("docs/upgrades.md").read()
finish(
    not check_succeeds(dies_on_old_release=True) and not is_explained,
    "the upgrade's loop waits for a warning that only the next upgrade ends",
)
