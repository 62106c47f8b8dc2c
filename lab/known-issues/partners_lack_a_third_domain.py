"""A fleet has three fault domains, of which one is small. Every host is up and empty. A disk with
three copies is in write-back on some hosts, and on others it writes through for ever, with "too few
mirrors answer and have room". Those hosts have no partner in the small domain, and no fixed set.
`partners = 4` with 14 hosts stands in for the default of 24 in a larger fleet.

Promise: sizing.md, Hosts and fault domains: three copies need three domains, and writes go through
only "with too few domains in reach". Also D13.

Cause: `Fleet::choose_partners` in crates/protocol/src/fleet.rs keeps the first hosts by a hash,
with no regard to how many domains they cover.

Remedy: Take the best host of each other domain first, and fill up by the hash.
"""
# needs: cores=1 gib=2

from cluster import Cluster
from common import finish, say, wait, write
from etcd_tools import new_disk

DOMAINS = "a" * 6 + "b" * 7 + "c"


def writing_through(partners):
    with Cluster(
        hosts=len(DOMAINS), flash_size="32M", polling="never", set=f"partners={partners}"
    ) as c:
        config = (c.dir / "tandem.toml").read_text()
        for host, domain in zip(c.hosts, DOMAINS):
            config = config.replace(f"[hosts.{host}]\n", f'[hosts.{host}]\ndomain = "{domain}"\n')
        (c.dir / "tandem.toml").write_text(config)
        c.kill(*c.hosts)
        for host in c.hosts:
            c.start(host)
        for host in c.hosts:
            assert write(new_disk(c, "on-" + host, host, "--copies", 3, size="4M"), 0, b"A") == 0

        def slow():
            return {
                it["name"]: it["detail"]
                for it in c.run("disk", "list")["disks"]
                if it["state"] == "write-through"
            }

        wait(20, lambda: not slow())
        say(f"with {partners} partners, these write through:", found := slow())
        return bool(found)


assert not writing_through(24)
finish(
    writing_through(4),
    "disks with three copies write through for ever, although three fault domains are up",
)
