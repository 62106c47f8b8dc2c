"""`disk attach --force --host h2` takes a disk from a dead host, and the new guest starts. h2's
daemon is restarted. The same command is then repeated, as after an answer that the restart has
lost. It ends the attachment that it had made itself, and the rightful guest gets EIO.

Breaks: C3 as it was frozen, and evidence.md, "Every command can be repeated safely". front-ends.md
admits it as a limit. Release 0.3.0 keeps the guest.

Cause: a repeat is known only by a time in the daemon's memory (`has_just_given` in
crates/protocol/src/disk/last_force.rs), which a restart forgets, and which ends after five minutes.

Remedy: let the caller name the attachment that it means to end, or refuse to force out a connected
guest on the same host without a further flag.
"""
# needs: cores=1 gib=1

from arrays import cli
from cluster import Cluster
from common import attach, connect, finish, say, write
from etcd_tools import stop_cleanly


def is_cut_off(restarts):
    with Cluster(hosts=3, flash_size="64M") as c:
        c.run("disk", "create", "d", "--size", "16M")
        assert write(connect(attach(c, "h1")), 0, b"A") == 0
        c.kill("h1")
        address = attach(c, "h2", "--force")
        assert write(connect(address), 0, b"B") == 0
        if restarts:
            stop_cleanly(c, "h2")
            c.start("h2")
        guest = connect(address)
        assert write(guest, 0, b"C") == 0
        code = cli(c, "disk", "attach", "d", "--host", "h2", "--force")[0]
        answer = write(guest, 0, b"D")
        say(
            f"restart: {restarts}; the repeat exits with {code}, and the guest's write gives {answer}"
        )
        return answer != 0


assert not is_cut_off(False)
finish(is_cut_off(True), "a repeated `attach --force` gave the guest that it had started EIO")
