"""A host with sixteen dirty disks dies, and only one of seven survivors can reach the array. A
minute later, some of those disks have not reached that host. In the control all have a path.

Cause: a caretaker without a path tells one more host each time that it gives way, and its patience
doubles. See journal/bugs/pathless-caretakers-tell-nobody.md.

Remedy: ask which hosts have a path, and give way to one of those.
"""
# needs: cores=1 gib=2

from cluster import Cluster
from common import finish, wait, write
from etcd_tools import new_disk, on_volume

DISKS = [f"d{n}" for n in range(16)]


def left_dirty(pathless):
    with Cluster(hosts=8, netns=True, flash_size="64M", polling="never", set="hold=1h") as c:

        def dirty():
            return sum(on_volume(c, disk) != b"A" for disk in DISKS)

        for disk in DISKS:
            assert write(new_disk(c, disk, "h1"), 0, b"A") == 0
        for host in pathless:
            c.cut(host, ["array"])
        c.kill("h1")
        wait(60, lambda: not dirty())
        return dirty()


assert not left_dirty([]), "the control failed"
count = left_dirty([f"h{n}" for n in range(2, 8)])
finish(count, f"after 60 s, {count} disks had not drained, although a host had a path")
