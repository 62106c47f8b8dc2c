"""etcd's data directory is copied back, which keeps its raft index. The two hosts that know of later changes are off, and a third that missed them is
in service. `disk migrate --abort` and `disk set` exit with 0. The recovery then brings the migration
back, and drops an earlier `--read-only`. In the control those two hosts answer, and both are refused.

Cause: `check_with_every_host` (crates/admin/src/operations/ledgers.rs) does not wait for silent hosts
while another is live, since the commands must work in an ordinary outage.

Remedy: have a recovery merge settings one by one, and let an abort outrank another history's intent.
See journal/bugs/abort-and-set-believe-a-restored-etcd.md.
"""
# needs: cores=1 gib=1

from cluster import Cluster
from common import attach, finish, say, show, wait
from etcd_tools import cli, entry, restore_etcd, snapshot_etcd, start_anyway


def is_up(c: Cluster, host: str) -> bool:
    return any(it["name"] == host and it["up"] for it in c.run("status")["hosts"])


def undone(are_off: bool) -> list[str]:
    """The commands that exited with 0, and whose answers the recovery has made wrong."""
    with Cluster(hosts=3, flash_size="64M", netns=True) as c:
        for disk in "d", "locked":
            c.run("disk", "create", disk, "--size", "16M")
        snapshot_etcd(c)
        c.kill("h3")
        attach(c, "h1")
        c.run("disk", "migrate", "d", "--to", "h2")
        c.run("disk", "set", "locked", "--read-only")
        c.cut("etcd", ["h1", "h2"])
        if are_off:
            c.kill("h1", "h2")
        restore_etcd(c)
        c.cut("h3", ["h1", "h2"])
        c.start("h3")
        assert wait(30, lambda: is_up(c, "h3"))
        aborted = cli(c, "disk", "migrate", "d", "--abort", timeout=20)
        changed = cli(c, "disk", "set", "locked", "--weight=2", timeout=20)
        say("off:", are_off, aborted, changed)
        if aborted[0] and changed[0]:
            return []
        c.heal()
        for host in ["h1", "h2"] * are_off:
            start_anyway(c, host)
        c.run("recover", "--restored", "--yes", timeout=60)
        view = show(c, "locked")
        wrong = {
            "--abort": aborted[0] == 0 and entry(c)["migration"],
            "set": changed[0] == 0 and not (view["read_only"] and view["weight"] == 2),
        }
        return [command for command, is_wrong in wrong.items() if is_wrong]


assert not undone(are_off=False), "the control failed"
commands = undone(are_off=True)
finish(commands, f"the recovery undid what had exited with 0: {commands}")
