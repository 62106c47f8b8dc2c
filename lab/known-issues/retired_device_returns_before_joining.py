"""A host whose dead device was retired starts while etcd is down, and the device then comes back. The daemon stops in order to be started with it, and every
later start refuses it. The host's guests wait, even when etcd is back. Nothing is lost.

Only etcd says which flash is retired, and a host that has not joined must take late flash, since a recovery may need its ledger. Erase the device, and start the daemon.
"""
# needs: cores=1 gib=1
from etcd_tools import *

def guest_is_served(comes_back):
    with Cluster(hosts=3, flash_size="64M") as c:
        c.run("disk", "create", "d", "--size", "16M"); uri = attach(c, "h1"); assert write(connect(uri), 0, b"A") == 0
        stop_cleanly(c, "h1"); device = c.dir / "device"; c.flash("h1").rename(device); c.flash("h1").symlink_to("/dev/tandem-no-such-device")
        c.run("host", "retire", "h1", "--keep-key"); c.kill("etcd"); start_anyway(c, "h1"); assert c.alive("h1", wait=5)
        if comes_back: device.rename(c.flash("h1")); c.alive("h1", wait=15)
        c.start("etcd")
        if not c.alive("h1"): start_anyway(c, "h1"); c.alive("h1", wait=5)
        guest = c.alive("h1") and wait(30, lambda: Connection(uri)); say(log(c, "h1").splitlines()[-1])
        return bool(guest) and within(30, read, guest, 0) == (0, b"A" * 4096)

assert guest_is_served(False), "the control"
finish(not guest_is_served(True), "a daemon that had yet to join stopped for a retired device, and cannot start again")
