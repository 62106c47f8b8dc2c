"""etcd is emptied, and a disk's owner loses its flash. It founds a new cluster, which a host that has never had a disk then joins. `tandem recover` counts that host's
ledger as lost too, and leaves the disk stopped until a loss is accepted, although its mirror has every write.

Cause: Flash of a cluster without entries is taken for new (`is_new` in crates/protocol/src/recovery/survey.rs), and the idle host's has just left the old cluster.
Remedy: Do not take flash for new that a host of the old cluster still has in its view of the fleet."""
from etcd_tools import *

with Cluster(hosts=3, flash_size="64M", set="standbys=0") as c:
    c.run("host", "evacuate", "h3")                                          # so that it never hears of the disk
    assert write(new_disk(c, "d", "h1"), 0, b"A") == 0
    c.kill("h1"); c.flash("h1").unlink(); empty_etcd(c); c.start("h1")
    assert wait(30, lambda: "starts afresh" in log(c, "h3"))
    if not c.alive("h3", wait=3): c.start("h3")
    code, said = cli(c, "recover", "--yes"); say(said); assert "This has been carried out" in said
finish(code and "h1, h3 are gone" in said, "a recovery stops a disk for the ledger of a host that has lost nothing")
