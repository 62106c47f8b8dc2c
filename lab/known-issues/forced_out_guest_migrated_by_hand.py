"""A guest that was forced out is migrated without libvirt, while its host's daemon is down. The operator gives `tandem disk migrate --to --from` the address of the disk's present guest, starts a QEMU
there, and sends it the old guest instead. The old guest takes the disk, and overwrites an acknowledged write. Without `--from`, or with its own address, it is refused.

Cause: no daemon sees where a migrating guest comes from, so it must believe `--from`. Only libvirt has a definition that travels with the guest
(crates/protocol/src/entry/ticket.rs).
Remedy: none is known. See journal/bugs/forced-out-guest-migrates-back.md."""
# needs: cores=1 gib=1
from shell_guest import *

def writes(guest, word): return "1+0 records out" in (guest.sh(f"yes {word} | dd of=/dev/vda bs=4k count=1 iflag=fullblock oflag=direct") or "")

with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", "d", "--size", "64M")
    with Guest(c, "old", vhost(c.run("disk", "attach", "d", "--host", "h1")["vhost_user"])) as old:
        old.booted(); assert writes(old, "first")
        present = attach(c, "h2", "--force"); assert write(connect(present), 0, b"R") == 0
        assert not writes(old, "stale"); c.kill("h1")
        with Guest(c, "moved", vhost(c.run("disk", "migrate", "d", "--to", "h3", "--from", present)["vhost_user"]) + " -incoming defer") as moved:
            uri = f"unix:{moved.dir}/m"; moved.qmp("migrate-incoming", uri=uri)
            old.qmp("migrate-set-parameters", **{"max-bandwidth": 1024 * M, "downtime-limit": 5000}); old.qmp("migrate", uri=uri)
            assert wait(60, lambda: moved.qmp("query-status")["running"])
            is_served = writes(moved, "stale"); say("the old guest's write is acknowledged:", is_served)
finish(is_served, "a guest that was forced out took its disk back by a migration for which the operator had named another guest")
