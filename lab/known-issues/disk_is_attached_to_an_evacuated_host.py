"""After `host evacuate` has said that a host can be switched off, a disk can be attached there. So libvirt boots a guest on it, or migrates one to it.

Remedy: Refuse a new attachment or a migration there until `host resume`.
Control: The same attach on a host that is in service."""

# needs: cores=1 gib=1
from arrays import cli
from cluster import Cluster
from common import attach, finish, say

with Cluster(hosts=4, flash_size="64M", polling="never") as c:
    for disk in "control", "d":
        c.run("disk", "create", disk, "--size", "64M")
    say(cli(c, "host", "evacuate", "h2"))
    attach(c, "h1", disk="control")
    code, text = cli(c, "disk", "attach", "d", "--host", "h2")
    say(code, text)
    finish(code == 0, "a disk was attached to a host that can be switched off")
