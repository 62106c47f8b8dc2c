"""A disk has drained, so its volume has every write. etcd is then lost together with the flash of every holder. The disk is brought back,
but cannot be attached until a loss is accepted, although nothing is missing.

Cause: The entry that is left names an open epoch, and nobody who could say where that epoch's log ended.
Remedy: None is known that is safe. The same evidence is left if one more write was acknowledged just before the loss."""
# needs: cores=1 gib=1
from etcd_tools import *

with Cluster(hosts=3, flash_size="64M", set="standbys=0") as c:
    assert write(new_disk(c, "d", "h1"), 0, b"A") == 0
    c.run("disk", "drain", "d"); assert on_volume(c, "d") == b"A"; time.sleep(3)
    holders = show(c)["holders"]; [other] = set(c.hosts) - set(holders)
    c.kill(*holders); empty_etcd(c)
    c.run("recover", "--yes", *[word for host in holders for word in ("--gone", host)])
    c.run("disk", "add", "d", "--volume", "d.raw", "--size", "16M", "--recover")
    code, said = cli(c, "disk", "attach", "d", "--host", other, "--force", timeout=20); say(said)
    if code: assert "may have had its last writes" in said; c.run("recover", "--yes", "--accept-loss", "d")
    assert read(connect(attach(c, other, "--force", "--accept-loss")), 0) == (0, b"A" * 4 * K)
finish(code, "a loss must be accepted although the volume has every write")
