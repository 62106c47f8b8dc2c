"""A guest whose disk was once forced fails to boot, and libvirtd is restarted within a minute. The next guest gets the same id, and the failed boot's count
of forces replaces its own. It then cannot migrate. With the argument `control` libvirtd is not restarted.

Cause: the `virsh metadata` that a boot leaves behind names its guest by libvirt's id, and tries for a minute (crates/tandem/src/libvirt/metadata.rs).
Remedy: give the guest its count, as the runbook says. See journal/bugs/guest-left-by-a-migration-migrates.md."""
from pathlib import Path
from libvirt_hosts import *

def children(pid): return [int(it) for it in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]
def named(name, pids): return [it for it in pids if wait(0.1, lambda: Path(f"/proc/{it}/comm").read_text().strip() == name)]
def count(host): return host.virsh("metadata example urn:tandem:libvirt:forced:1 --live")[1]

with Cluster(hosts=2, flash_size="64M") as c:
    for disk in DISK, "other-root":
        c.run("disk", "create", disk, "--size", "128M"); attach(c, "h2", disk=disk); attach(c, "h1", "--force", disk=disk)
    with Libvirtd(c, "h1") as h1, Libvirtd(c, "h2") as h2:
        broken = domain(c, edit=lambda xml: xml.replace("example", "other").replace("/run/console", "/nowhere/console"))
        assert "/nowhere/console" in h1.virsh(f"create {broken}")[1]
        # They pause for 2 s between their tries. This makes sure that the next guest boots in such a pause.
        [init] = children(h1.p.pid); left = named("sh", children(init)); assert left
        for it in left: os.kill(it, signal.SIGSTOP)
        if "control" not in sys.argv:
            [old] = named("libvirtd", children(init))
            env = dict(it.split("=", 1) for it in Path(f"/proc/{old}/environ").read_text().split("\0") if it)
            # Its parent would end, and the host with it.
            os.kill(init, signal.SIGSTOP); assert wait(10, lambda: "stopped" in Path(f"/proc/{init}/status").read_text())
            os.kill(old, signal.SIGKILL); assert wait(30, lambda: os.listdir(f"/proc/{old}/task") == [str(old)])
            subprocess.Popen([*f"nsenter --mount --uts --pid --target {init} libvirtd --pid-file /run/again.pid".split()], env=env, stderr=subprocess.DEVNULL)
            assert wait(60, lambda: h1.virsh("list")[0])
        assert h1.virsh(f"create {domain(c)} --paused")[0] and wait(60, lambda: DISK in count(h1))
        for it in left: os.kill(it, signal.SIGCONT)
        wait(20, lambda: "other-root" in count(h1)); say("the guest's count:", count(h1))
        moved = h1.virsh(f"migrate --live example {h2.uri} --migrateuri unix://{h2.root}/migration"); say("virsh migrate:", moved)
        assert moved[0] or "runbook" in moved[1]
finish(not moved[0], "a rightful guest was given the count of another that had failed to boot, and cannot migrate")
