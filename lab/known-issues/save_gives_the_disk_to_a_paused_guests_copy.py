"""Without libvirt, a paused vhost-user guest is migrated to a copy that stays paused. The guest goes
on at its source, writes, and is then saved. The copy is continued, takes the disk, and overwrites
that write.

Cause: QEMU tells a stopped device nothing of a migration, so the save is the first stop that the source
sees. `SwitchOver::note_departure` (protocol/src/migration) takes it for the switch-over.

Control: A guest that runs while it is copied keeps its disk.

Remedy: Have the relay mark the rings that it stops for a migration, and let a stop count only for a
copy that has that mark. Until then, run `disk migrate --abort` before the source goes on.
"""
# needs: cores=2 gib=1

from cluster import Cluster
from common import finish, say, show, wait
from shell_guest import Guest, vhost


def migrate(guest: Guest, uri: str) -> None:
    guest.qmp("migrate-set-parameters", **{"max-bandwidth": 1 << 30, "downtime-limit": 5000})
    guest.qmp("migrate", uri=uri)
    assert wait(60, lambda: guest.qmp("query-migrate")["status"] == "completed")


def copy_overwrites(is_paused: bool) -> bool:
    with Cluster(hosts=3, flash_size="64M") as c:
        c.run("disk", "create", "d", "--size", "64M")
        here = c.run("disk", "attach", "d", "--host", "h1")["vhost_user"]
        with Guest(c, "source", vhost(here)) as source:
            source.booted()
            assert source.disk_works()
            there = c.run("disk", "migrate", "d", "--to", "h2")["vhost_user"]
            with Guest(c, "copy", vhost(there) + " -S -incoming defer") as copy:
                copy.qmp("migrate-incoming", uri=(uri := f"unix:{copy.dir}/m"))
                if is_paused:
                    source.qmp("stop")
                migrate(source, uri)
                assert wait(10, lambda: source.qmp("cont") == {})
                newer = "yes N | dd of=/dev/vda bs=4k count=1 iflag=fullblock oflag=direct"
                assert "1+0 records out" in source.sh(newer)
                migrate(source, "exec:cat >/dev/null")
                assert copy.qmp("cont") == {}
                has_written = copy.disk_works(15)
                say(f"paused: {is_paused}, the copy wrote: {has_written}, owner:", show(c)["owner"])
                return has_written


assert not copy_overwrites(False), "the control failed"
finish(copy_overwrites(True), "a stale copy of a guest overwrote a newer write")
