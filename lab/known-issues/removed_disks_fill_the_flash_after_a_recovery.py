"""After `tandem recover`, the next restart of each host fills its flash for good with records of disks that were removed long ago.

Freed segments keep their records until they are reused. A start takes all that it finds for needed, until etcd gives it each disk's
watermark or tombstone. A ledger drops tombstones first when it needs room, and a recovery brings back only those that some ledger
still has. So in a cluster that has had more disks than a ledger holds, etcd forgets the older removals. Nothing shows at the recovery.
At the next restart, perhaps a rolling upgrade months later, the host logs "keeping records of a disk that etcd does not know", and
never frees those segments. Here every host ends 95% to 100% held with nothing dirty, and every disk writes through. `status` blames
only the mirrors' room. `recover --discard ID` says that no such disk is stopped, and another restart changes nothing. The only way out is
to erase each host's flash.

It takes one loss of etcd, recovered as the runbook says. It breaks the promise that `tandem recover` brings the cluster back, and that
flash is freed once data is on the array. No data is lost. A drive of 128 GiB keeps 4,000 entries, and one of 32 MiB, as here, about 150.
The same happens to a drive that joins a new cluster with only its first MiB zeroed, since that keeps its records under a new id.

Cause: `Store::load` (holder/recovery.rs) holds every segment that has log records. Only `Disk::ledger_advanced` (disk/entries.rs) frees
them, from an entry. `Disk::accept` keeps them if there is none. `Table::put_within` (ledger/table.rs) evicts a tombstone although the
flash still has that disk's segments, and registry/src/tombstones.rs relies on etcd never losing one.
Remedy: let the flash itself say that a removed disk's segments are free: mark them unused before the ledger may drop its tombstone,
as `release_segment` does for spare copies. For flash that has such records already, have `status` name them, and let
`recover --discard ID` write a tombstone for an id that no ledger has.
"""

# needs: seconds=300 cores=2 gib=1
import re
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from common import brief, fill, finish, log, say, show, wait, write
from etcd_tools import cli, empty_etcd, new_disk, stop_cleanly

LATER_DISKS = 250


def held_after_a_restart(loses_etcd):
    with Cluster(hosts=3, flash_size="32M", polling="never") as c:

        def held():
            return [
                round(it["held_bytes"] / it["flash_bytes"], 2)
                for it in c.run("host", "list")["hosts"]
            ]

        def use_and_remove(name, host, mib):
            n = new_disk(c, name, host, size=f"{max(mib, 1)}M")
            fill(n, mib, b"o")
            n.close()
            c.run("disk", "detach", name, timeout=60)
            c.run("disk", "remove", name)

        def restart_in_turn():
            for host in c.hosts:
                stop_cleanly(c, host)
                c.start(host)
                time.sleep(1)
            wait(10, lambda: max(held()) < 0.1)

        for host in c.hosts:
            use_and_remove(f"old-{host}", host, 40)
        with ThreadPoolExecutor(6) as pool:
            list(
                pool.map(
                    lambda n: use_and_remove(f"later{n}", c.hosts[n % 3], 0), range(LATER_DISKS)
                )
            )
        assert write(new_disk(c, "d", "h1"), 0, b"d") == 0
        if loses_etcd:
            empty_etcd(c)
            assert cli(c, "recover", "--yes")[0] == 0
        assert wait(20, lambda: show(c)["state"] == "write-back" and max(held()) < 0.1), (
            "the cluster is not well before the restarts"
        )
        restart_in_turn()
        say(
            "with" if loses_etcd else "without",
            "a loss of etcd, the hosts hold",
            held(),
            "and the disk is in",
            show(c)["state"],
        )
        if max(held()) > 0.5:
            for id in set(re.findall(r"etcd does not know disk=(\w+)", log(c, "h1"))):
                say(cli(c, "recover", "--yes", "--discard", id)[1].splitlines()[-1][:160])
            restart_in_turn()
            say("after those and more restarts:", held(), brief(c))
        return held(), show(c)["state"]


with ThreadPoolExecutor(2) as both:
    (held, state), (control, control_state) = both.map(held_after_a_restart, [True, False])
assert max(control) < 0.1 and control_state == "write-back", "the control failed"
finish(
    max(held) > 0.5,
    f"removed disks hold {held} of the hosts' flash for good, and the only disk is in {state}",
)
