"""An owner that cannot reach the array replaces a mirror that is cut off, and acknowledges a write with the new one. Both then go down, and etcd is restored to before
the change. The old mirror has kept running. It takes the disk over without that write, and a guest there reads old data. When the others return, `tandem recover` reports two histories.

Cause: Write-back does not wait for the superblock when the write set changes (crates/protocol/src/owner/superblock.rs), so only etcd and the two hosts that are down knew of the change. To
the old mirror, all is as if its owner had died while etcd was restarted.

Remedy: None is known that keeps the other promises. With an owner that waited for the superblock, a guest stopped when a mirror fails while the array is away. If a takeover believed no member
that has connected to etcd anew since it last heard the owner, a disk would wait for good for an owner that died together with a member of etcd. journal/bugs/second-history-goes-unreported.md has more."""
from etcd_tools import *

with Cluster(hosts=3, netns=True, flash_size="64M", set="standbys=0") as c:
    c.run("host", "evacuate", "h3")                                          # only so that h2 is the mirror
    guest = new_disk(c, "d", "h1"); write(guest, 0, b"A"); c.run("disk", "drain", "d"); time.sleep(4)
    c.run("host", "resume", "h3"); time.sleep(1)
    snapshot_etcd(c); c.pause("array"); c.cut("h2")
    assert wait(30, lambda: "joining=[h3]" in log(c, "h1"))
    assert within(10, write, guest, 0, b"B") == 0; say("B is acknowledged, on h1 and h3")
    c.kill("h1", "h3"); c.resume("array"); restore_etcd(c); c.heal(); time.sleep(8)
    got = within(20, lambda: read(connect(attach(c, "h2", "--force")), 0)[1][:1]); say("a guest at h2 reads", got)
    for h in ("h1", "h3"): start_anyway(c, h)
    time.sleep(2); code, text = cli(c, "recover", "--yes", "--restored"); say("recover --yes --restored ->", code, "\n" + text)
finish(got == b"A", "a guest read old data on a restored etcd" + ("two histories" not in text) * ", and `tandem recover` did not report it")
