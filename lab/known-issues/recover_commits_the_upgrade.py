"""etcd is lost in mid-upgrade, and `tandem recover` commits the upgrade although nobody has asked
for that. Every host that still runs 0.3.0 exits and cannot start again, so its guests stand still,
and the upgraded hosts can no longer go back. There are two ways, which the fix in
journal/bugs/etcd-forgets-the-format.md has missed:

- foreign: One host was started on flash from another cluster, which has the new format. It never
joins, and the new `recover` says that its ledger is left out. But it takes that host's format for
the cluster's.

- founder: An upgraded host has lost its flash, starts on blank flash while etcd is empty, and is
stopped again. The operator runs the `recover` of 0.3.0, since the manual upgrades the admin's
machine last, with `--gone` for that host. Only a founder that still runs would have refused it.

Promise: upgrades.md ("Until you commit, any host can go back"), REC4 (guests and daemons keep
running through a recovery), UPG8, and REC12 (a host with another cluster's flash affects no other
host).

Cause: `Site::ask` and `Site::format` (crates/admin/src/operations/recovery.rs) count every host
that answers, whichever cluster its ledger is of. `Registry::find_or_found`
(crates/registry/src/cluster.rs) writes one format key for all of etcd, which `Control::take_format`
believes.

Remedy: Count only the ledgers that the recovery takes in. Have a founder record its format under
its own cluster's id.
"""
# needs: seconds=400 cores=1 gib=2

import os
import shutil
import time

from cluster import Cluster
from common import attach, connect, finish, log, say, write
from etcd_tools import cli, empty_etcd, etcdctl, new_disk, start_anyway, stop_cleanly

PREVIOUS = os.environ["PREVIOUS_TANDEM"]


def commits(way):
    c = Cluster(hosts=4, flash_size="64M")
    c.launches = PREVIOUS
    with c:
        c.launches = None
        stop_cleanly(c, "h2")
        c.start("h2")
        c.run("host", "evacuate", "h4")
        stop_cleanly(c, "h4")
        c.run("disk", "create", "d", "--size", "16M")
        uri = attach(c, "h1")
        assert write(connect(uri), 0, b"A") == 0
        if way == "foreign":
            with Cluster(hosts=4, flash_size="64M") as other:
                assert write(new_disk(other, "x", "h4"), 0, b"X") == 0
                stop_cleanly(other, "h4")
                shutil.copyfile(other.flash("h4"), c.flash("h4"))
        if way != "founder":
            start_anyway(c, "h4")
        assert c.run("upgrade", "status")["format"] == 1
        empty_etcd(c)
        if way == "founder":
            c.flash("h4").unlink()
            c.start("h4")
            stop_cleanly(c, "h4")
            code, said = cli(c, "recover", "--yes", "--gone", "h4", binary=PREVIOUS)
        else:
            code, said = cli(c, "recover", "--yes")
        time.sleep(3)
        stored, dead = (
            etcdctl(c, "get", "/tandem/format", "--print-value-only").strip(),
            [it for it in ("h1", "h3") if not c.alive(it)],
        )
        say(
            f"{way}: recover exits with {code}: {said[-600:]}\nThe format is {stored or 1}, and these hosts have exited: {dead}"
        )
        if dead:
            say(log(c, dead[0]).splitlines()[-1])
        return stored == "2" or dead


assert not commits("control")
shown = [way for way in ("foreign", "founder") if commits(way)]
finish(shown, f"a recovery has committed the upgrade, and shut out the hosts of 0.3.0: {shown}")
