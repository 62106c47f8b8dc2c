"""Small steps for scripts that run guests under libvirt."""

import re

from cluster import Cluster
from common import attach, connect, read, wait
from libvirt_hosts import DISK, Libvirtd


def ok(host: Libvirtd, line: str) -> str:
    """Runs a command of virsh that must succeed, and returns what it said."""
    done, said = host.virsh(line)
    assert done, (line, said)
    return str(said)


def counting(xml: str) -> str:
    """The guest counts in its disk's first sector, and prints each count once it is written."""
    return xml.replace("job=churn", "job=count")


def console(host: Libvirtd) -> str:
    return str((host.root / "run/console").read_text(errors="replace"))


def counts(host: Libvirtd) -> list[int]:
    return [int(it) for it in re.findall(r"progress (\d+)\s", console(host))]


def works(host: Libvirtd, more: int = 5, seconds: float = 90) -> bool:
    now = len(counts(host))
    return bool(wait(seconds, lambda: len(counts(host)) >= now + more))


def count_on_disk(c: Cluster, host: str) -> int:
    client = connect(attach(c, host, disk=DISK))
    try:
        return int(read(client, 0, 512)[1].strip(b"\0\n"))
    finally:
        client.close()


def migration(to: Libvirtd, guest: str = "example", flags: str = "--live") -> str:
    return f"migrate {flags} {guest} {to.uri} --migrateuri unix://{to.root}/migration-{guest}"
