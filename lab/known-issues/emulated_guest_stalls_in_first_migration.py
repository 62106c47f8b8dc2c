"""An emulated guest stands still while its QEMU sets up its first migration. An overloaded machine stretches that to seconds, which `make restarts` counts against Tandem.
This shows the pause itself, in a guest that has no disk of Tandem's. It does not overload the machine.

Cause: The tests give their guests an odd size of memory, to avoid a fault in QEMU 7.2's emulator. QEMU then sets its dirty bitmap up page by page (journal/relay-replay.md).
Remedy: QEMU mended that fault in 9.0, so the tests could give a newer one a round size. That changes their workload, and has not been tried."""
# needs: cores=2 gib=1
from shell_guest import *

def set_up_ms(guest):
    guest.qmp("migrate-set-parameters", **{"max-bandwidth": M}); assert guest.qmp("migrate", uri="exec:cat >/dev/null") == {}
    assert wait(60, lambda: guest.qmp("query-migrate")["status"] == "active"); ms = guest.qmp("query-migrate")["setup-time"]
    guest.qmp("migrate_cancel"); assert wait(60, lambda: guest.qmp("query-migrate")["status"] == "cancelled")
    return ms

with Cluster(hosts=3, flash_size="64M") as c:
    times = {}
    for memory in ("262152K", "256M"):
        with Guest(c, memory, "-drive id=disk,if=none,driver=null-co -device virtio-blk-pci,drive=disk", memory=memory) as guest:
            guest.booted(); times[memory] = set_up_ms(guest)
    say("milliseconds to set a first migration up:", times)
finish(times["262152K"] > 50 + 3 * times["256M"], "the tests' size of memory makes QEMU slow to begin a first migration")
