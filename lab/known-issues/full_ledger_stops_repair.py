"""One host's death fills the survivors' ledgers, and they then refuse all repair although their flash is nearly empty.

Four hosts have 140 disks. Every disk is in write-back, no ledger is full, and `status` warns of nothing but the slow array.
One host dies, so each survivor needs a role in every disk, which is more than its ledger holds. From then on the dead
host's data keeps one copy until the array has it. That includes disks whose entries every survivor has in its ledger.
`status` says that the flash is full, and never names the ledger. The control has 80 disks, and repairs in seconds.
The ledgers here are small because each drive is. With 128 GiB drives it takes 4,000 disks.

Promise: repair after one loss (the brief's re-protection storm). docs/runbook.md says of a full ledger that "no data is at risk".

Cause: `Node::health` (crates/protocol/src/fleet.rs) reports `Fullness::FULL` for the whole host while its ledger has lately
refused any disk. `Protection::targets` (owner/protection/repair.rs) passes over such a host for every disk, and
`check_write_back` (owner/log/write/room.rs) blames the flash. Owners keep asking the ledger, so it never ends by itself.

Remedy: report a full ledger apart from full flash. Let it bar only new roles, so that a host which has a disk's entry
still takes that disk's writes and copies. Give it a problem of its own in `status`, and warn while one death would fill it.
"""
# needs: seconds=300 cores=2 gib=3

import json

from common import K, M, finish, log, say, wait
from limits_kit import END, cluster, each, gauge, halt, is_protected, new_guest, run, status, watch


def lose_a_host(disks):
    """The bytes that still lack a copy half a minute after the death."""
    tuning = dict(repair_bytes_per_second=4 * M)
    with cluster(tuning, hosts=4, drives=8, flash_size="32M", array_iops=150) as c:

        def make(n):
            return new_guest(
                c, f"d{n}", f"h{n % 4 + 1}", 256 * M, area=4 * M, group=1, stride=256 * K
            )

        guests = each(make, range(disks))
        run(guests, depth=1, rate=20, budget=20_000 // disks)
        assert wait(60, lambda: not any(it.budget for it in guests)) and halt(guests)

        def is_full():
            return [it for it in c.hosts if "the ledger is full" in log(c, it)]

        say(disks, "disks:", gauge(c, guests))
        assert (
            not is_full()
            and is_protected(c)
            and all(it["state"] == "write-back" for it in status(c)["disks"])
        )

        c.kill("h4")
        c.run("host", "failover", "h4", timeout=90)
        watch(c, guests, 30, lambda: is_protected(c), every=6)
        view = status(c)
        survivors = [it for it in view["hosts"] if it["up"]]
        assert len(survivors) == 3 and all(
            it["held_bytes"] < 0.5 * it["flash_bytes"] for it in survivors
        )
        say(
            "ledgers are full at",
            is_full(),
            "and status says:",
            [
                (it["code"], it["details"][:1]) if "details" in it else it["code"]
                for it in view["problems"]
            ],
        )
        say(
            "status names a ledger"
            if "ledger" in json.dumps(view)
            else "status does not name a ledger",
            {it["detail"] for it in view["disks"]},
        )
        for it in guests:
            it.mode = END
        return sum(it["underprotected_bytes"] or 0 for it in view["disks"])


exposed, control = lose_a_host(140), lose_a_host(80)
assert control == 0, "the control failed"
finish(
    exposed > M,
    f"{exposed >> 20} MiB still had one copy after 30 s, while every survivor's flash was over half free",
)
