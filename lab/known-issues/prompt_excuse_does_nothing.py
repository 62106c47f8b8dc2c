"""After a power cut a disk's host stays off. The operator runs `host excuse` as soon as the other
hosts are up. It exits with 0 and says that the host "holds up no takeover", but it has done
nothing. The `host failover` that follows fails, and the disk waits for the excused host.

Breaks: C3, "Exit 0 means done and durable", and OWN11. runbook.md says to run it "once its disks
say `waiting`", but `--help` does not, and the command's answer is false.

Cause: `Operator::excuse` (crates/admin/src/operations/excuse.rs) returns if no disk says `waiting`
yet, and `excuse` (crates/protocol/src/disk/commands.rs) reaches only takeovers that are already
blocked.

Remedy: wait until no disk of that host is `unknown` or `recovering`, or keep the excuse for the
present runs of the daemons, or fail.
"""
# needs: cores=1 gib=1

from arrays import cli
from cluster import Cluster
from commands import detail
from common import attach, connect, finish, say, show, wait, write


def waits_after_excuse(is_prompt):
    with Cluster(hosts=3, flash_size="64M") as c:
        c.run("disk", "create", "d", "--size", "16M")
        assert write(connect(attach(c, "h1")), 0, b"A") == 0
        c.kill("h1", "h2", "h3", "etcd")
        for name in "etcd", "h2", "h3":
            c.start(name)
        if not is_prompt:
            cli(c, "host", "failover", "h1", timeout=30)
            assert wait(30, lambda: show(c)["state"] == "waiting")
        say(detail(c)[:90])
        code, text = cli(c, "host", "excuse", "h1", timeout=30)
        say(code, text)
        if code:
            assert is_prompt
            return False
        say("failover exits with", cli(c, "host", "failover", "h1", timeout=30)[0])
        served = wait(20, lambda: show(c)["state"] == "write-back")
        say(detail(c)[:90])
        return not served


assert not waits_after_excuse(False)
finish(waits_after_excuse(True), "`host excuse h1` exited with 0, and the disk then waited for h1")
