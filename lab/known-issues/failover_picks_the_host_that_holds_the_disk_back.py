"""`host failover` sends a disk to the one host that refuses to serve it, while a healthy host could.

h1's daemon aborts twice while the disk has a read at its array, so h1 holds that disk back for five minutes. The operator moves the disk to h2,
where it works. Then h2 dies. `host failover h2` chooses h1, which is the least loaded just because it has lost that disk, and exits with 1.
The guest has no disk for the rest of the hold, which doubles with each relapse up to a day. Since h1 is alive and has the attachment, no caretaker
steps in either, so the dead owner's dirty data is neither repaired nor destaged meanwhile. `disk attach --force --host h3` serves it at once.

No data is lost. journal/crashing-disks.md says that "a fail-over does not wait", and that of the wait by caretakers. This is the other wait, on a
host that no longer has anything to do with the disk, and `status` does not show that hold before the fail-over.

Cause: `choose_hosts` in crates/admin/src/operations/failover.rs knows nothing of holds. `Disk::report_if_suspected` reports one only
while the host must own the disk, or it is an orphan. `takeover::begin` then waits in `waits_out_suspicion`.

Remedy: have a host list its holds in its witness, and choose it last for those disks. Or end a hold once another host has served the disk.

0.6.0 has no holds, so it does not have this. The control kills h1 twice in place of the aborts.
"""

# needs: seconds=180 cores=2 gib=2
import signal

from arrays import Tgt, cli, sparse
from cluster import Cluster
from common import FaultyFile, M, attach, brief, connect, fill, finish, read, say, within, write


def is_served_after(ending):
    with Cluster(hosts=3, flash_size="64M", polling="never") as c:
        lun = sparse(c.dir / "lun", 96 * M)
        with FaultyFile(lun) as drive, Tgt(lun) as target:
            c.run(
                "disk",
                "add",
                "d",
                "--volume",
                target.uri(),
                "--size",
                "16M",
                "--allow-preempt-without-abort",
            )
            c.run("disk", "create", "other", "--size", "16M")
            other = connect(attach(c, "h3", disk="other"))
            for n in range(2):
                guest = connect(attach(c, "h1"))
                assert write(guest, 0, b"a") == 0
                drive.set("hang")
                within(1.5, read, guest, (8 + n) * M)
                c._signal("h1", ending)
                assert not c.alive("h1", wait=10)
                drive.set("ok")
                c.start("h1")
            guest = connect(attach(c, "h2", "--force"))
            fill(other, 8, b"o")
            assert write(guest, 0, b"b") == 0
            c.kill("h2")
            code, said = cli(c, "host", "failover", "h2", timeout=20)
            say(said[:420])
            say(brief(c)["state"])
            assert read(connect(attach(c, "h3", "--force")), 0)[1][:1] == b"b"
            return code == 0


say("control: h1 is killed twice")
assert is_served_after(signal.SIGKILL), "the control failed"
say("h1 aborts twice")
finish(not is_served_after(signal.SIGABRT), "a fail-over chose the host that holds the disk back")
