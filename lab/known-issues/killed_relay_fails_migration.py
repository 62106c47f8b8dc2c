"""A host's daemon, its relay and that relay's spare are all killed while a vhost-user guest migrates away, with no systemd to keep its connection. The source's QEMU says `completed`, but the destination refuses to run the guest.
The source can go on, unless somebody has quit it on that word.

Cause: QEMU forgets which pages the back end has written when its socket closes, so the destination's memory may be wrong. The destination sees that by a mark
in the ring, and holds the guest (crates/frontend/src/vhost_user/relay, journal/vhost-migration.md).
Remedy: It lies in QEMU, which from 10.1 gives such a migration up by itself."""
# needs: cores=1 gib=1
from shell_guest import *
from vmm import kill_with_spares, relays

with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", "d", "--size", "64M")
    with Guest(c, "a", vhost(c.run("disk", "attach", "d", "--host", "h1")["vhost_user"])) as a:
        a.booted(); assert a.disk_works()
        with Guest(c, "b", vhost(c.run("disk", "migrate", "d", "--to", "h2")["vhost_user"]) + " -incoming defer") as b:
            uri = f"unix:{b.dir}/m"; b.qmp("migrate-incoming", uri=uri)
            a.qmp("migrate-set-parameters", **{"max-bandwidth": M}); a.qmp("migrate", uri=uri)
            assert wait(30, lambda: a.qmp("query-migrate")["status"] == "active") and a.disk_works()
            [relay] = relays(c, "h1"); c.kill("h1"); kill_with_spares(relay)
            a.qmp("migrate-set-parameters", **{"max-bandwidth": 1024 * M, "downtime-limit": 5000})
            assert wait(60, lambda: a.qmp("query-migrate")["status"] in ("completed", "failed")); outcome = a.qmp("query-migrate")["status"]
            is_refused = outcome == "completed" and wait(20, lambda: "is incomplete" in log(c, "h2"))
            say("the source says", outcome, [line[28:] for line in log(c, "h2").splitlines() if "is incomplete" in line])
finish(is_refused, "a migration has completed, and its destination refuses to run the guest")
