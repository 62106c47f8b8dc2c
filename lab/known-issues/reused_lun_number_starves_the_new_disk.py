"""A LUN is deleted under an attached disk, which then waits, as it should. The array gives the free
number to a new LUN, which is added as another disk, with the same two portals in the other order.
If that disk is attached at the same host, each try of the old disk cuts it off from its LUN. Its
commands fail with "a later token has taken its place", and it fences again and again. With an array
that answers in 4 ms its write-throughs waited for up to 6 s. With the 30 ms here it does not open.
In the control it is attached at another host. Nothing is lost.

That breaks SAN2 ("A LUN that fails commands ... does not hold up the host's other LUNs") and DAT15.

Cause: A session knows its channels by the LUN's number alone. `Caller::open`
(crates/array/src/iscsi/caller.rs) ends every channel of that number before it has checked the LUN's
identity.

Remedy: Check the identity first, on a channel that ends no other, or have `disk add` refuse a
second disk with the same target and number at a common portal.
"""
# needs: seconds=300 cores=1 gib=1

import contextlib
import socket
import time

from arrays import Tgt, Valve, cli, sparse
from cluster import Cluster
from common import K, M, attach, brief, connect, fill, finish, say, within, write


class SlowPortal(Valve):
    delay = 0

    def _pump(self, a, b, is_inward):
        with contextlib.suppress(OSError):
            while data := a.recv(1 << 18):
                time.sleep(0 if is_inward else self.delay)
                b.sendall(data)
        with contextlib.suppress(OSError):
            b.shutdown(socket.SHUT_RDWR)


def writes_in_20_s(host):
    """None if the new disk is refused."""
    with (
        Cluster(hosts=3, flash_size="64M", polling="never") as c,
        Tgt(sparse(c.dir / "old", 97 * M), "scsi_id=abcdef0123,scsi_sn=abcdef0123") as target,
    ):
        one, other = SlowPortal(target.portal), SlowPortal(target.portal)

        def add(disk, first, second, *flags):
            code, said = cli(
                c,
                "disk",
                "add",
                disk,
                "--volume",
                target.uri(first.portal),
                "--portal",
                second.portal,
                "--size",
                "32M",
                "--allow-preempt-without-abort",
                *flags,
            )
            if code:
                say(said)
            return code == 0

        def change_lun(op, *flags):
            assert target.adm("--mode", "logicalunit", "--op", op, "--tid", 1, "--lun", 1, *flags)

        assert add("old", one, other)
        fill(connect(attach(c, "h1", disk="old")), 1, b"A")
        change_lun("delete")
        cli(c, "disk", "drain", "old", timeout=2)
        change_lun("new", "--backing-store", sparse(c.dir / "new", 97 * M))
        if not add("new", other, one, "--policy", "write-through"):
            return None

        one.delay = other.delay = 0.03
        code, said = cli(c, "disk", "attach", "new", "--host", host, timeout=30)
        if code:
            say(said)
            return 0
        guest, count, end = connect(attach(c, host, disk="new")), 0, time.time() + 20
        while time.time() < end:
            count += within(end - time.time(), write, guest, count * 4 * K, b"B") == 0
        say(f"at {host}: {count} writes.", brief(c, "new")["detail"])
        return count


control = writes_in_20_s("h2")
assert control != 0, "the control failed"
finish(
    control and writes_in_20_s("h1") < control / 4,
    "a disk whose LUN is gone keeps another disk from the LUN that now has its number",
)
