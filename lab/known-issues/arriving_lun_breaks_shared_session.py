"""A disk that migrates to a host, or is attached there, can break the iSCSI session of the host's
other LUNs, if one of them is sending a large write. Their commands fail, and they all fence again
and repeat what was not flushed. Nothing is lost.

Promise: docs/san.md, Sessions: when "a LUN fails commands, migrates or is detached", the host's
other LUNs "go on". It takes no fault. The failures are counted and logged as the array's.

Cause: The fence sends LOGICAL UNIT RESET on the shared session (Context::reset in
crates/array/src/iscsi/context.rs). libiscsi 1.19 gives such an immediate request the CmdSN of
whatever is first in its queue (iscsi_add_to_outqueue in lib/socket.c). If that is a write's
Data-Out, the number is old, and iscsi_write_to_socket ends the connection with "outqueue[0]->cmdsn
< expcmdsn". The answer to a target's NOP-In goes the same way.

Remedy: Hand libiscsi a reset only while its queue is empty (iscsi_out_queue_length), and hold new
commands back until then.
"""
# needs: seconds=400 cores=4 gib=2

from arrays import sparse
from cluster import Cluster
from common import M, attach, connect, finish, log, say
from luns import ManyLuns, add_lun
from nbd_loads import Busy


def neighbours_failures():
    return sum(
        "the array failed" in line and 'disk="d0"' not in line for line in log(c, "h1").splitlines()
    )


def migrate(*hosts):
    for host in hosts:
        c.run("disk", "migrate", "d0", "--to", host)
        c.run("disk", "migrate", "d0", "--finish")


with (
    Cluster(hosts=3, flash_size="128M") as c,
    ManyLuns([sparse(c.dir / f"lun{n}", 129 * M) for n in range(4)]) as target,
):
    for n in range(4):
        add_lun(c, f"d{n}", target.lun(n + 1), "64M", *["--policy", "write-through"] * (n > 1))
    attach(c, "h2", disk="d0")
    for n in 1, 2, 3:
        Busy(connect(attach(c, "h1", disk=f"d{n}")), "write", 8)
    for _ in range(20):
        migrate("h3", "h2")
    assert neighbours_failures() == 0

    for arrivals in range(1, 201):
        migrate("h1", "h2")
        if failures := neighbours_failures():
            break
    say(*[line for line in log(c, "h1").splitlines() if "the array failed" in line][:1])
finish(
    failures,
    f"arrival {arrivals} of a disk broke the session of {failures} other disks, with no fault anywhere",
)
