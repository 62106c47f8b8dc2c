"""The fix of `bystander_takes_from_owner_without_etcd` (17cead1b) covers only hosts outside the
write set. One partition cuts an owner off from etcd and from its standby, which has no record of
the disk. The mirror hears the owner all the time, and takes its writes. The standby becomes
caretaker within about ten seconds, and the guest gets no answer until its host has etcd again. In a
cluster of three hosts, every other host is a member, so the fix changes nothing there. In the
control the owner is cut off from etcd alone.

Promise: F5, and runbook.md, TandemEtcdUnreachable: "Running disks carry on". architecture.md,
Takeover: a disk gets a caretaker when its host "is silent towards both etcd and its peers". DAT6.

Cause: `members_to_defer_to` (crates/protocol/src/disk/caretaker.rs) is empty for any member, which
goes by its own pings alone, even if a live member before it has let its turn pass.

Remedy: before the first claim, a member should ask the other live members whether they hear the
owner.
"""
# needs: cores=1 gib=1

import os
import time

from cluster import Cluster
from common import K, brief, finish, say, show, wait, within, write
from etcd_tools import new_disk


def find_standby(c, guest):
    """The host that a write does not reach, or None if it was hedged."""
    block = os.urandom(4 * K)
    assert guest.request("write", 0, len(block), block)[0] == 0
    return next((it for it in ("h2", "h3") if block not in c.flash(it).read_bytes()), None)


def guest_freezes(standby_too):
    with Cluster(
        hosts=3, netns=True, flash_size="32M", polling="never", set="hedge_after=100ms"
    ) as c:
        guest = new_disk(c, "d", "h1")
        assert wait(10, lambda: len(show(c)["holders"]) == 3)
        standby = wait(30, lambda: find_standby(c, guest))
        assert standby
        c.cut("h1", out_of_reach := ["etcd"] + [standby] * standby_too)
        began = answered = time.time()
        while answered < began + 30 and (error := within(25, write, guest, 0, b"A")) == 0:
            answered = time.time()
            time.sleep(0.2)
        say(
            f"cut off from {out_of_reach}, writes were answered for {answered - began:.0f} s",
            "and then not for 25 s:" if error != 0 else "of 30:",
            brief(c),
        )
        return error != 0


assert not guest_freezes(False)
finish(
    guest_freezes(True),
    "a standby that holds nothing took a disk whose mirror hears its owner, and the guest hangs",
)
