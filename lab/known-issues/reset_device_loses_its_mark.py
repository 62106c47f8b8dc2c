"""A guest reads its disk in mid-migration, and its host's daemon, its relay and that relay's spare are all killed, with no systemd to keep its connection. It then unbinds the disk's driver, and the migration completes.
The destination runs the guest, whose memory lacks what it has read. With the argument `reload` the guest binds the driver again before the switch-over, and is held.
It is not held if `legacy` gives it a legacy device as well, or if `reconnect` kills the destination's relay before the migration.
With `refuse` or `stall` the destination knows of the kill at once, and hangs up on its QEMU or blocks that QEMU's main loop.

Cause: The mark is in the rings, and the guest has thrown those away (crates/frontend/src/vhost_user/relay/marker.rs). The destination's QEMU runs a guest
whose device is stopped without a word to its back end.
Remedy: It lies in QEMU, which should give a migration up when it loses a part of the dirty log."""
# needs: seconds=300 cores=2 gib=1
from shell_guest import *
from vmm import kill_with_spares, relays
from vhost_tap import Tap
import hashlib
DRIVER, RIGHT = "/sys/bus/virtio/drivers/virtio_blk", hashlib.md5(b"y\n" * 2 * M).hexdigest()
DEVICE = ",disable-modern=on,disable-legacy=off" if "legacy" in sys.argv else ""
def next_block(guest): return guest.sh("dd bs=4M count=1 iflag=fullblock <&3 2>/dev/null | md5sum")

with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", "d", "--size", "64M")
    with Guest(c, "a", vhost(c.run("disk", "attach", "d", "--host", "h1")["vhost_user"]) + DEVICE) as a:
        a.booted(); a.sh("mkdir /sys; mount -t sysfs sys /sys; mkfifo /pipe; yes | head -c 4194304 >/data", 90)
        assert "1+0 records out" in a.sh("dd if=/data of=/dev/vda bs=4M seek=1 oflag=direct")
        # dd reads its second block into the same buffer, once the first has been taken from the pipe. The loop keeps the migration from ending.
        a.tty.sendall(b"dd if=/dev/vda of=/pipe bs=4M count=2 iflag=direct 2>/dev/null & exec 3</pipe; while :; do cp /data /busy; sleep 0.2; done &\n")
        path, lever = c.run("disk", "migrate", "d", "--to", "h2")["vhost_user"], {"refuse", "stall"} & set(sys.argv)
        if lever: tap, path = Tap(c.dir / "tap", path), c.dir / "tap"
        with Guest(c, "b", vhost(path) + DEVICE + " -incoming defer") as b:
            if "reconnect" in sys.argv: [relay] = relays(c, "h2"); c.kill("h2"); os.kill(relay, signal.SIGKILL); c.start("h2"); time.sleep(4)
            uri, limit = f"unix:{b.dir}/m", lambda speed, ms: a.qmp("migrate-set-parameters", **{"max-bandwidth": speed, "downtime-limit": ms})
            b.qmp("migrate-incoming", uri=uri); limit(16 * M, 1); a.qmp("migrate", uri=uri)
            assert wait(90, lambda: a.qmp("query-migrate").get("ram", {}).get("dirty-sync-count", 0) > 2); limit(16 * K, 1); time.sleep(1)
            assert next_block(a) and a.disk_works()
            [relay] = relays(c, "h1"); c.kill("h1"); kill_with_spares(relay); killed = time.time()
            if lever: heard = len(tap.requests); getattr(tap, *lever)()
            assert a.sh(f"echo virtio0 >{DRIVER}/unbind; ls /sys/block") == ""
            if "reload" in sys.argv: a.tty.sendall(f"echo virtio0 >{DRIVER}/bind &\n".encode()); time.sleep(3)
            limit(1024 * M, 5000); wait(30 if lever else 60, lambda: a.qmp("query-migrate")["status"] == "completed"); status = a.qmp("query-migrate")["status"]
            say(f"{time.time() - killed:.2f} s after the kill, the migration is {status}"); assert lever or status == "completed"
            if lever: say("the destination's QEMU has since sent", len(tap.requests) - heard, "messages, and the source's guest", "runs" if a.sh("echo x", 5) else "is stopped")
            seen = next_block(b); say("the destination's guest has", seen, "for", RIGHT)
            assert seen or lever or "is incomplete" in log(c, "h2")
        if not seen and not lever:
            c.start("h1"); a.qmp("cont"); assert RIGHT in next_block(a)
            assert wait(60, lambda: a.disk_works(disk="vdb")); say("it was held, and the source goes on")  # dd still has the old name
finish(seen and RIGHT not in seen, "the destination runs a guest whose memory lacks what it has read")
