"""A host's daemon and its relay are both killed while a vhost-user guest is paused, or while its QEMU waits for it to arrive.
On QEMU before 9.1 the guest's disk hangs although the daemon is back.

Cause: That QEMU takes its handlers off a socket that closes, and puts them back only if the device was running. It connects again, and sends nothing.
Remedy: It lies in QEMU. With QEMU=backports the bug does not show."""
# needs: seconds=240 cores=1 gib=1
from shell_guest import *
from vmm import relays

with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", "d", "--size", "64M")
    with Guest(c, "a", vhost(c.run("disk", "attach", "d", "--host", "h1")["vhost_user"])) as a:
        a.booted(); assert a.disk_works()
        a.qmp("stop"); c.kill("h1"); c.start("h1"); a.qmp("cont"); assert a.disk_works(), "the daemon's death alone does no harm"
        a.qmp("stop"); [relay] = wait(20, lambda: len(relays(c, "h1")) == 1 and relays(c, "h1"))
        c.kill("h1"); os.kill(relay, signal.SIGKILL); c.start("h1"); time.sleep(3); a.qmp("cont")
        assert a.sh("echo awake") == "awake" and wait(20, lambda: show(c)["state"] == "write-back")
        works = a.disk_works()
finish(not works, "the guest's disk hangs, although its daemon is back")
