"""A disk is added while its Ceph pool is full, and is never opened. `disk remove` fails, and needs
`--keep-fence`. The control was added before the pool filled. It needs Ceph.

Cause: a removal takes the fence, and a full pool does not make the fence's object. See
journal/bugs/full-pool-keeps-an-unused-disk.md.

Remedy: none is known. Without a fence, the image would be open to a first owner that was paused.
"""
# needs: cores=1 gib=2

import time

from arrays import Ceph, cli
from cluster import Cluster
from common import finish, wait

with Ceph() as ceph, Cluster(hosts=2, flash_size="64M") as c:
    c.run("disk", "add", "control", "--volume", ceph.image("control", "32M"), timeout=60)
    image = ceph.image("d", "32M")
    for ratio in "nearfull", "backfillfull", "full":
        ceph.run(f"ceph osd set-{ratio}-ratio 0.0001")
    assert wait(60, lambda: ",full" in ceph.run("ceph osd pool ls detail"))
    time.sleep(1)
    c.run("disk", "add", "d", "--volume", image, timeout=60)
    assert cli(c, "disk", "remove", "control")[0] == 0, "the control failed"
    code, said = cli(c, "disk", "remove", "d", timeout=20)
    if code:
        c.run("disk", "remove", "d", "--keep-fence")
finish(code, f"`disk remove` fails on a full pool: {said}")
