"""etcd and every ledger have lost a disk, the target has lost its reservation, and an acknowledged write is in the LUN's journal. The disk had last grown by 68 KiB.
The operator adds the LUN at a far larger size, without `--recover`. That makes a new disk, and its guest reads old data. In the control it had grown by 1 MiB, and it is refused.

Cause: A resize must move the journal's end, and so small a one reaches no place that `disk add` searches, unless it is near the given size or the LUN's end (`grow` in crates/array/src/iscsi/probe.rs).

Remedy: Let such a resize move only the journal's start (journal/bugs/add-misses-journal-after-small-resize.md)."""
from etcd_tools import *

def reads(size):
    with Cluster(hosts=2, flash_size="64M", set="hold=1h") as c:
        lun = c.dir / "lun"; lun.touch(); os.truncate(lun, 600 * M)
        add = lambda uri, size: cli(c, "disk", "add", "d", "--volume", uri + "1", "--allow-preempt-without-abort", "--size", size)
        with tgt(lun) as uri:
            assert add(uri, "16M")[0] == 0; c.run("disk", "resize", "d", "--size", str(size))
            guest = connect(attach(c, "h1")); assert write(guest, 0, b"A") == 0; c.run("disk", "drain", "d")
            c.pause("h2"); assert write(guest, 0, b"B") == 0; c.kill("h1", "h2")    # its mirror is late, so it commits in the journal
        for host in c.hosts: c.flash(host).unlink()
        empty_etcd(c); c.start("h1"); c.start("h2")
        with tgt(lun) as uri:                                                      # a new tgtd has no reservations
            code, text = add(uri, "400M"); say(f"the disk had {size} bytes, and `disk add --size 400M` exits {code}")
            return text if code else read(connect(attach(c, "h1")), 0)[1][:1]

assert "no journal at this --size" in reads(17 * M), "the control"
finish(reads(16 * M + 68 * 1024) == b"A", "`disk add` took a LUN without the acknowledged write in its journal")
