"""A host dies and is retired, and `attach --force` takes its disk. The host
is deleted from the config. Later a power cut costs etcd its data, and `tandem recover`
succeeds. From then on every migration of that disk without `--from` has its incoming QEMU refused,
because "a guest that was forced out may still run" on the retired host. The operator must repeat
`host retire --keep-key`. In the control the daemons outlive etcd.

Cause: a retirement is only in etcd and in running daemons' memory, while `forced_out` is in the
ledgers. `unlist_departed_guests` (crates/admin/src/operations/resumption.rs) keeps a host that has
no record.

Remedy: keep retirements in the ledgers. Taking the host off the lists at once is unsound: see
journal/bugs/retirement-forgets-a-running-guest.md.
"""
# needs: cores=1 gib=1

import re

from cluster import Cluster
from common import attach, fill, finish, log, say, wait
from etcd_tools import cli, empty_etcd, entry, new_disk, start_anyway
from shell_guest import Guest, vhost


def is_admitted(power_cut):
    with Cluster(hosts=4, flash_size="64M") as c:
        fill(new_disk(c, "d", "h4"), 1, b"A")
        c.kill("h4")
        c.run("host", "retire", "h4", timeout=60)
        attach(c, "h1", "--force")
        c.run("disk", "drain", "d")
        config, left = c.dir / "tandem.toml", c.hosts[:3]
        text, count = re.subn(r"(?ms)^\[hosts\.h4\].*?(?=^\[|\Z)", "", config.read_text())
        assert count == 1
        config.write_text(text)
        if power_cut:
            c.kill(*left)
        empty_etcd(c)
        for host in left * power_cut:
            start_anyway(c, host)
        c.run("recover", "--yes", timeout=60)
        assert wait(30, lambda: cli(c, "status", "--check")[0] == 0)
        try:
            Guest(
                c,
                "moved",
                vhost(c.run("disk", "migrate", "d", "--to", "h2")["vhost_user"])
                + " -incoming defer",
            ).__exit__()
            return True
        except (AssertionError, OSError, ValueError):
            assert "a guest that was forced out may still run" in log(c, "h2")
            say("refused:", entry(c)["forced_out"])
            return False


assert is_admitted(power_cut=False)
finish(
    not is_admitted(power_cut=True),
    "after a recovery, migrations are refused because of a guest on a retired host",
)
