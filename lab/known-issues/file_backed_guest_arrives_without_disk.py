"""A vhost-user guest has its memory in a file, which its host's `guest_memory_in_files` allows. It migrates to a host without that setting. The migration completes, and the guest
runs there, but its disk does not answer.

Cause: QEMU shares memory only as it starts the guest, and starts the guest even if the relay then hangs up (crates/frontend/src/vhost_user/relay/message.rs).
Remedy: Have `tandem disk migrate` refuse, which needs the source to report what memory its guest has. Until then, give all hosts that a guest can move between the same setting."""
# needs: cores=1 gib=1
from shell_guest import *
import tempfile

with Cluster(hosts=3, flash_size="64M") as c, tempfile.TemporaryDirectory(dir=os.path.abspath("target")) as folder:
    def allow(host):
        config = c.dir / "tandem.toml"; text, count = re.subn(f'(?m)^(name = "{host}"|\\[hosts?\\.{host}\\])$', "\\1\nguest_memory_in_files = true", config.read_text())
        assert count == 1; config.write_text(text); c.kill(host); c.start(host)
    in_file = f" -object memory-backend-file,id=file,size=262152K,share=on,mem-path={folder} -machine memory-backend=file"
    allow("h1"); c.run("disk", "create", "d", "--size", "64M")
    with Guest(c, "a", vhost(c.run("disk", "attach", "d", "--host", "h1")["vhost_user"]) + in_file) as a:
        a.booted(); assert a.disk_works()
        with Guest(c, "b", vhost(c.run("disk", "migrate", "d", "--to", "h2")["vhost_user"]) + in_file + " -incoming defer") as b:
            uri = f"unix:{b.dir}/m"; b.qmp("migrate-incoming", uri=uri)
            a.qmp("migrate-set-parameters", **{"max-bandwidth": 1024 * M, "downtime-limit": 5000}); a.qmp("migrate", uri=uri)
            assert wait(60, lambda: a.qmp("query-migrate")["status"] == "completed")
            assert wait(20, lambda: "guest_memory_in_files" in log(c, "h2")), "target/ must not be on tmpfs"
            is_cut_off = b.sh("echo runs") == "runs" and not b.disk_works(10); say("its disk is cut off:", is_cut_off, b.errors())
            allow("h2"); say("with the setting, after a restart of the daemon, its disk works:", bool(wait(30, lambda: "1+0 records out" in b.console())))
finish(is_cut_off, "a guest has migrated to a host that refuses its memory, and runs there without its disk")
