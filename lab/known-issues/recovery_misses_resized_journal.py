"""A disk grows, and etcd loses that together with every ledger that knew of it, while some ledger still has the old size. `tandem recover` leaves the disk stopped,
whatever loss is accepted. It must be discarded, with any writes that its journal has, and added again.

Cause: The journal has moved to the new end, and a recovery knows of no size but the old one.
Remedy: Take the size from the volume's last superblock, which no guest can have written, as `disk add --recover` does. See journal/exceptions.md."""
from etcd_tools import *

with Cluster(hosts=2, flash_size="64M") as c:
    assert write(new_disk(c, "d", "h1", size="8M"), 0, b"A") == 0; c.run("disk", "drain", "d")
    for host in c.hosts: c.pause(host); shutil.copy(c.flash(host), c.dir / f"{host}.old"); c.resume(host)
    c.run("disk", "resize", "d", "--size", "80M")
    guest = connect(attach(c, "h1")); fill(guest, 1, b"B", at=71); c.run("disk", "drain", "d")
    c.kill(*c.hosts); empty_etcd(c)
    for host in c.hosts: (c.dir / f"{host}.old").rename(c.flash(host)); start_anyway(c, host)
    def recover():
        code, said = cli(c, "recover", "--yes", "--accept-loss", "d"); say(said)
        return "opened" if code == 0 else "may have been resized" in said and "stopped"
    outcome = wait(60, recover); assert outcome
finish(outcome == "stopped", "a recovery cannot open a disk whose resize is known only to its volume")
