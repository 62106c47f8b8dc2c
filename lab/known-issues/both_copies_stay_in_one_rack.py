"""The operator corrects h2's `domain` to h1's rack, and restarts h2, as settings.md says to. h1
hears of that from etcd a moment late. h1 has by then taken h2 back as a mirror, and keeps it for
good. Writes are acknowledged with both copies in one rack, although a host in another rack is up.
`status` shows the right racks and no problem. Losing that one rack then loses acknowledged writes.
Without the lag (the control), it does not.

Promise: D8: "The copies of a write are in different fault domains. Two copies survive one domain's
loss."

Cause: domains are compared only when a member is recruited (`Fleet::candidates`), by the owner's
view of etcd, while the new run already answers pings. `Owner::unfit_members`
(crates/protocol/src/owner/membership.rs) and the commit quorum never compare them again. Repair
does, so it copies each write to a third host some time after its acknowledgement, and
`underprotected_bytes` returns to 0.

Remedy: treat as gone a member that shares a domain with the owner or with an earlier member.
"""
# needs: seconds=400 cores=1 gib=1

import os
import signal
import threading
import time

from cluster import Cluster, CommandError
from common import K, M, attach, brief, connect, finish, read, say, show, write


def loses_a_write(lags):
    with Cluster(hosts=3, racks=3, netns=True, flash_size="64M", polling="never") as c:
        c.run("disk", "create", "d", "--size", "64M")
        guest = connect(attach(c, "h1"))
        assert write(guest, 0, b"a") == 0
        config = c.dir / "tandem.toml"
        config.write_text(config.read_text().replace('"rack2"', '"rack1"'))
        c._signal("h2", signal.SIGTERM)
        assert not c.alive("h2", 20)
        time.sleep(6)
        if lags:
            c.cut("h1", ["etcd"])
        began = time.time()
        c.start("h2")
        time.sleep(0.5)
        c.heal()
        lag = time.time() - began
        time.sleep(15)
        status = c.run("status")
        say(
            f"h1 missed etcd for {lag * lags:.1f} s: holders {show(c)['holders']},",
            {it["name"]: it["domain"] for it in status["hosts"]},
            status["problems"],
        )
        c.pause(
            "h3"
        )  # A hiccup of 50 ms, after which whichever member answered first stays the mirror.
        threading.Timer(0.03, c.resume, ["h3"]).start()
        assert write(guest, M, b"b") == 0
        time.sleep(1)
        for _ in range(20):
            data = os.urandom(4 * K)
            assert guest.request("write", 2 * M, 4 * K, data)[0] == 0
        c.kill("h1", "h2")
        say(
            "the last acknowledged write is on",
            [host for host in c.hosts if data[600:1000] in c.flash(host).read_bytes()],
        )
        for host in "h1", "h2":
            c.flash(host).unlink()
            c.start(host)
        try:
            return read(connect(attach(c, "h3", "--force")), 2 * M) != (0, data)
        except CommandError:
            say("after the loss of rack1:", brief(c))
            assert show(c)["state"] == "lost"
            return data[600:1000] not in c.flash("h3").read_bytes() + c.raw("d").read_bytes()


assert not loses_a_write(lags=False)
finish(
    any(loses_a_write(lags=True) for _ in range(5)),
    "a write was acknowledged with both copies in one rack, and went with that rack",
)
