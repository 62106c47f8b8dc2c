"""One host's absence fills the other hosts' ledgers. When it returns, every disk goes on writing through, although the same
disks on the same hosts were all in write-back before. It has not been seen to end by itself.

Four hosts have 140 idle disks, and no ledger is full. One host is killed, and started again ten seconds later. Nothing is
failed over. A minute after that, the cluster is looked at for half a minute. The control has 80 disks.
The ledgers here are small because each drive is. With 128 GiB drives it takes some 4,500 disks.

Promise: writes fall back to the array only while mirrors or their space are unavailable. `status` blames full flash, of which under 1% is used.

Cause: a host whose ledger has refused one disk says for 10 s that its flash is full (`Node::health` in crates/protocol/
src/fleet.rs). `Owner::unfit_members` (owner/membership.rs) then has every disk leave it, for the one host that does not
say so. All choose that host together, so its ledger overflows in turn. The herd either goes round for ever, or stops
when every host says that it is full. Before the fault each host has a role in about 105 disks. Afterwards some host
has one in all 140, while another has as few as 36.

Remedy: let a full ledger refuse only the roles that do not fit, and leave its other disks where they are. Have hosts tell
how much room their ledgers have, so that owners need not find that out by overfilling them.
"""
# needs: seconds=330 cores=2 gib=3

import time

from common import attach, finish, log, say, wait
from limits_kit import cluster, each, status


def reboot_a_host(disks):
    """The fewest disks that wrote through at any look, and how often write sets changed meanwhile."""
    with cluster(hosts=4, drives=8, flash_size="32M") as c:

        def make(n):
            return (
                c.run("disk", "create", f"d{n}", "--size", "16M"),
                attach(c, f"h{n % 4 + 1}", disk=f"d{n}"),
            )

        each(make, range(disks))

        def through():
            return sum(it["state"] != "write-back" for it in status(c)["disks"])

        def count(text):
            return sum(log(c, it).count(text) for it in c.hosts)

        time.sleep(5)
        assert through() == 0 and count("the ledger is full") == 0

        c.kill("h4")
        time.sleep(10)
        c.start("h4")
        wait(60, lambda: time.sleep(5) or through() == 0)
        changes, looks = count("changed the write set"), []
        for _ in range(10):
            time.sleep(3)
            looks.append(through())
        changes, view = count("changed the write set") - changes, status(c)
        assert all(it["up"] and it["held_bytes"] < 0.01 * it["flash_bytes"] for it in view["hosts"])
        say(
            f"{disks} disks: not in write-back at each look {looks}, {changes} changes of write sets",
            {it["detail"] for it in view["disks"]},
        )
        return min(looks), changes


(stuck, changes), control = reboot_a_host(140), reboot_a_host(80)
assert control == (0, 0), "the control failed"
finish(
    stuck > 0,
    f"at least {stuck} of 140 idle disks wrote through from 60 to 90 s after the host's return, and mirrors changed {changes} times",
)
