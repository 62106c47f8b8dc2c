"""A `disk set` that is given on a restored etcd that no host has reached exits with 0, and the
recovery then drops either that setting or every one since the snapshot. A read-only disk takes writes.

Cause: `Entry::keep_latest_settings` takes all settings from whichever history has the higher revision,
and `Operator::record_settings` ignores the hosts' refusal to record a setting.

Remedy: fail the command if a host refuses its entry, and merge settings one by one.
"""
# needs: cores=1 gib=1

from cluster import Cluster
from common import attach, connect, finish, say, show, write
from etcd_tools import cli, new_disk, restore_etcd, snapshot_etcd


def takes_writes(before, after):
    with Cluster(hosts=3, flash_size="64M", netns=True) as c:
        assert write(new_disk(c, "d", "h1"), 0, b"A") == 0
        c.run("disk", "detach", "d", "--force")
        snapshot_etcd(c)
        for flag in before:
            c.run("disk", "set", "d", flag)
        c.cut("etcd", c.hosts)
        restore_etcd(c)
        for flag in after:
            status, text = cli(c, "disk", "set", "d", flag)
            say(f"on the restored etcd, {flag} exits with {status}: {text}")
            if status and "--read-only" not in before:
                return False
        c.heal()
        status, text = cli(c, "recover", "--restored", "--yes")
        assert status == 0, text
        error = write(connect(attach(c, "h1")), 0, b"B")
        say(before, after, f"read_only={show(c)['read_only']}, and a write gets errno {error}")
        return error == 0


assert not takes_writes(["--read-only"], []), "the control failed"
later = takes_writes(["--weight=2", "--weight=3", "--weight=4"], ["--read-only"])
earlier = takes_writes(["--read-only"], ["--weight=2"])
finish(later or earlier, "`--read-only` exited with 0, nobody lifted it, and the disk took a write")
