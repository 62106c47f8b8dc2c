"""`virsh start --paused` of a guest that is marked for autostart gives up, because etcd is away. When etcd is back the guest is started, and not paused.
The error says that a start will follow, and how to prevent it.

Cause: libvirt gives the hook the same arguments, environment and definition for every start (crates/tandem/src/libvirt). The control shows that.
Remedy: none is known that keeps autostart. See journal/bugs/paused-start-is-followed-by-a-boot.md."""
# needs: cores=1 gib=1
from libvirt_hosts import *

with Cluster(hosts=2, flash_size="64M") as c:
    c.run("disk", "create", DISK, "--size", "128M")
    with Libvirtd(c, "h1") as h1:
        # The packaged hook runs this in place of `tandem`. Only the guest's id differs from start to start anyway.
        spy, calls = h1.root / "bin/tandem", c.dir / "calls"
        spy.unlink(); spy.write_text(f"""#!/bin/bash
xml=$(cat); [[ $4 = prepare ]] && (echo "$*"; env | sort; sed "s/ id='[0-9]*'//; s/domain-[0-9]*-//" <<<"$xml") | md5sum >>{calls}
exec {c.binary} "$@" <<<"$xml"\n"""); spy.chmod(0o755)
        assert h1.virsh(f"define {domain(c)}")[0] and h1.virsh("autostart example")[0]
        for line in "start example", "destroy example", "start example --paused", "destroy example": assert h1.virsh(line)[0], line
        plain, paused = calls.read_text().splitlines(); say("control: the hook is told", "the same" if plain == paused else "something else", "by a paused start")
        assert plain == paused
        c.kill("etcd"); started = h1.virsh("start example --paused"); say("virsh start --paused:", started)
        assert not started[0]
        c.start("etcd"); runs = wait(60, lambda: "running" in h1.virsh("domstate example")[1])
finish(runs, "a guest that was to be started paused is running")
