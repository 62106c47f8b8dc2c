"""An owner without the array lists a new mirror in place of one that is cut off. It acknowledges
nothing with it. etcd is restored, and the old mirror takes the disk over with every write. A
recovery then reports two histories, and wants `--accept-loss`. In the control no mirror is listed.

Cause: the entry in the owner's ledger does not say that its new member never counted. See
journal/bugs/restored-entry-lacks-a-mirror.md.

Remedy: record in the ledger whether a member has begun to count.
"""
# needs: cores=1 gib=1

import time

from cluster import Cluster
from common import K, attach, connect, finish, read, say, wait, write
from etcd_tools import cli, entry, new_disk, restore_etcd, snapshot_etcd, start_anyway


def members(c: Cluster) -> list[str]:
    return [it["host"] for it in entry(c)["write_set"]]


def reports_two_histories(lists_a_mirror: bool) -> bool:
    with Cluster(hosts=3, netns=True, flash_size="64M", polling="never", set="standbys=0") as c:
        guest = new_disk(c, "d", "h1")
        assert write(guest, 0, b"A") == 0
        _, mirror = members(c)
        (newcomer,) = {"h2", "h3"} - {mirror}
        snapshot_etcd(c)
        if lists_a_mirror:
            c.cut("h1", ["array"])
            c.cut(mirror)
            assert wait(30, lambda: members(c) == ["h1", newcomer]), members(c)
            time.sleep(1)  # for its ledger to have that too
        c.kill("h1", newcomer)
        restore_etcd(c)
        c.heal()
        assert read(connect(attach(c, mirror, "--force", timeout=60)), 0) == (0, b"A" * 4 * K)
        for host in "h1", newcomer:
            start_anyway(c, host)
        code, said = cli(c, "recover", "--yes")
        say(code, said)
        return code != 0 and "two histories" in said


assert not reports_two_histories(False), "the control failed"
finish(reports_two_histories(True), "a recovery reported two histories, although nothing was lost")
