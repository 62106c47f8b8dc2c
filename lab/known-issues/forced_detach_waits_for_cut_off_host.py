"""A disk's host is cut off from everything but etcd, so it keeps its lease. `disk detach --force`
then asks only that host, and times out however long it is given. It works if the host has lost etcd
too, and `attach --force` works in both cases.

Promise: front-ends.md, Addresses: "`disk detach --force` always shuts a client out", and "while it
is down or cut off, only `--force` detaches the disk".

Cause: `route` in `Operator::detach` (crates/admin/src/operations/detach.rs) sends the request to
the attached host for as long as that has a lease.

Remedy: With `--force`, ask another host once the attached one has been silent for a few seconds, as
`abort_migration` does.
"""
# needs: cores=1 gib=1

from cluster import TABLE, Cluster
from common import finish, say, write
from etcd_tools import cli, new_disk


def fails(keeps_etcd):
    with Cluster(hosts=3, netns=True, flash_size="64M") as c:
        assert write(new_disk(c, "d", "h1"), 0, b"A") == 0
        spared = f"ip saddr != {c.processes['etcd']['address']}" if keeps_etcd else ""
        c._nft(
            "h1",
            "-f",
            "-",
            script=f'table {TABLE} {{\n chain inward {{ type filter hook input priority -10; iifname != "lo" {spared} counter drop; }}\n}}\n',
        )
        code, said = cli(c, "disk", "detach", "d", "--force", timeout=30)
        say(said)
        return code != 0


assert not fails(keeps_etcd=False)
finish(
    fails(keeps_etcd=True), "a forced detach cannot take a disk from a host that only etcd hears"
)
