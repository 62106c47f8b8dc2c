"""The disk of one of etcd's three members hangs. The other two keep the quorum, and serve every
command. But each host that was connected to that member stays with it for as long as the hang
lasts, and so has no etcd at all. Nothing can be attached to it, and it frees no flash, so its
guests are slowed and then stop. `status` calls the host up and only warns of `etcd-member-down`,
and `tandem_host_etcd_reachable` stays 1, so no alert says why. Release 0.3.0 moves to another
member within seconds, and so does this one if the member is paused or killed, which is the control.

Breaks: F5 (hosts reconnect by themselves) and B4 (writes stop, although etcd has its quorum); the
runbook's `etcd-member-down` (only "the loss of another stops etcd"); OBS3 (no `etcd-unreachable`).

Cause: `EtcdConnection::leave_unless_busy` (crates/registry/src/link.rs, new in 50a3c3ee) keeps a
member that times out if it answers `Status` and has served anything within `LONGEST_STANDSTILL`.
`expect` counts a lease's renewal as served, and a member passes those on, or answers them, without
its disk. They come every 600 ms, so the 6 s never run out. `audit` (members.rs) times out on its
own member before it compares that with the others.

Remedy: count only reads and transactions towards `last_served`, or leave a member that times out
while another one answers.
"""
# needs: seconds=240 cores=1 gib=1

import contextlib
import re
import signal
import subprocess
import threading
import time

from common import FaultyFile, M, connect, finish, say, wait, write
from installed_site import Site


def member_of(s, host):
    def look():
        return set(
            re.findall(
                r"(\d+) +[\d.]+\.(\d+):2379",
                subprocess.run(
                    s.machine(s.hosts[host]["at"]) + ["ss", "-Htn", "state", "established"],
                    capture_output=True,
                    text=True,
                ).stdout,
            )
        )

    lasting = look()
    time.sleep(0.5)
    lasting &= look()
    return int(lasting.pop()[1]) if len(lasting) == 1 else None


def follower_of(s, host):
    """The member that the host uses, once that is not the leader."""
    while (n := wait(20, lambda: member_of(s, host))) == s.leader():
        s.etcdctl(
            "move-leader",
            "%x" % s.member(next(it for it in s.members if it != n))["header"]["member_id"],
            at=[n],
        )
        time.sleep(2)
    return n


def goes_on(s, link, name, bad):
    """Whether a disk can be attached to h1, and whether its guest can write three times its flash. Each has 25 s."""
    time.sleep(5)
    assert s.etcdctl("put", "/probe", name, at=[it for it in s.members if it != bad])[0] == 0, (
        "etcd has lost its quorum"
    )
    s.run("disk", "create", name, "--size", "16M")
    written = []

    def work():
        for n in range(192):
            written.append(write(link, n % 32 * M, b"x", M))

    worker = threading.Thread(target=work, daemon=True)
    worker.start()
    end = time.time() + 25
    code, text = s.t("disk", "attach", name, "--host", "h1", "--timeout", "25s")
    worker.join(max(0, end - time.time()))
    metric = re.search(
        r"^tandem_host_etcd_reachable.* (\S+)",
        s.https(11, 7411, "GET", "/metrics", key="monitor")[1],
        re.M,
    )[1]
    say(
        f"{name}: attach exits with {code} {text[:110] * bool(code)}; the guest wrote {len(written)} of 192 MiB; h1 uses member {member_of(s, 'h1')}, and {bad} is bad; etcd_reachable is {metric}"
    )
    say(s.t("status")[1].split("\n\n")[0])
    return code == 0 and len(written) == 192


with contextlib.ExitStack() as mounts, Site(members=(6, 7, 8), flash="64M") as s:
    logs = {}
    for n in s.members:
        s.stop(f"etcd{n}")
        logs[n] = mounts.enter_context(FaultyFile(next(s.etc(n).glob("etcd/member/wal/*.wal"))))
        s.start_etcd(n)
        assert wait(30, lambda: s.etcdctl("get", "x", at=[n])[0] == 0)
    link = connect(s.disk("d", "h1"))
    n = follower_of(s, "h1")
    s.send(f"etcd{n}", signal.SIGSTOP)
    assert goes_on(s, link, "paused", n), "the control failed"
    s.send(f"etcd{n}", signal.SIGCONT)
    assert wait(30, lambda: s.etcdctl("get", "x", at=[n])[0] == 0)
    time.sleep(3)
    n = follower_of(s, "h1")
    logs[n].set("hang")
    is_fine = goes_on(s, link, "hung-disk", n)
    logs[n].set("ok")
    s.run("disk", "attach", "hung-disk", "--host", "h1")
finish(
    not is_fine,
    "with one follower's disk hung, and etcd's quorum intact, a host stayed with that member and could not use etcd",
)
