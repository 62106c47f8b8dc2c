"""Without libvirt, a paused vhost-user guest is migrated to a copy that stays paused, while its
host's daemon is frozen. The guest goes on at its source, writes, and is then saved. The copy is
continued, takes the disk, and overwrites that write.

Cause: `SwitchOver::note_entry` (protocol/src/migration) takes it that no copy can have been made
under an intent that is news to the owner. But a caretaker has answered the destination meanwhile,
and the thawed daemon reads the entry with the intent before the one that ends its claim. So it
notes the intent late. If the guest's device has started again by then, as it has while the ledger
waits for slow flash, the save passes for the first stop. With the usual 20 us of flash latency,
the note came first in two runs of two.

Control: With a daemon that is not frozen, the guest keeps its disk.

Remedy: Drop the note if a caretaker has had the disk since the epoch in which it was made, or take
it only under a lease. Until then, run `disk migrate --abort` before the source goes on.
"""
# needs: seconds=300 cores=2 gib=1

import threading

from cluster import Cluster
from common import finish, say, show, wait
from shell_guest import Guest, vhost


def migrate(guest: Guest, uri: str) -> None:
    guest.qmp("migrate-set-parameters", **{"max-bandwidth": 1 << 30, "downtime-limit": 5000})
    guest.qmp("migrate", uri=uri)
    assert wait(60, lambda: guest.qmp("query-migrate")["status"] == "completed")


def copy_overwrites(is_frozen: bool) -> bool:
    with Cluster(hosts=3, flash_size="64M", polling="never", flash_latency="20ms") as c:
        c.run("disk", "create", "d", "--size", "64M")
        here = c.run("disk", "attach", "d", "--host", "h1")["vhost_user"]
        with Guest(c, "source", vhost(here)) as source:
            source.booted()
            assert source.disk_works()
            source.qmp("stop")
            if is_frozen:
                c.pause("h1")
            there = c.run("disk", "migrate", "d", "--to", "h2")["vhost_user"]
            with Guest(c, "copy", vhost(there) + " -S -incoming defer") as copy:
                copy.qmp("migrate-incoming", uri=(uri := f"unix:{copy.dir}/m"))
                migrate(source, uri)
                thaw = threading.Timer(2, c.resume, ["h1"])
                thaw.start()
                assert wait(30, lambda: source.qmp("cont") == {})
                thaw.join()
                newer = "yes N | dd of=/dev/vda bs=4k count=1 iflag=fullblock oflag=direct"
                assert "1+0 records out" in source.sh(newer)
                migrate(source, "exec:cat >/dev/null")
                assert copy.qmp("cont") == {}
                has_written = copy.disk_works(10)
                say(f"frozen: {is_frozen}, the copy wrote: {has_written}, owner:", show(c)["owner"])
                return has_written


assert not copy_overwrites(False), "the control failed"
finish(copy_overwrites(True), "a stale copy of a guest overwrote a newer write")
