"""In mid-upgrade, a backup's checkpoint breaks because its disk is detached, and the job releases
it. The disk is then attached to a host that still runs 0.3.0. Every later backup is refused with
"the disk's last checkpoint is another job's", although that one was released. `disk show` and
`status` name no checkpoint, so the steps of backups.md, "After a run has died", find nothing to
release, and repeating the release changes nothing. The disk gets no backup until its host is
upgraded or it is moved.

Promise: BAK6 and backups.md ("That release fails if the checkpoint had broken or expired, and
releases it all the same"), and UPG2 (until the commit, all that is stored in etcd is in a form that
0.3.0 reads correctly).

Cause: `Entry::release_if_detached` (crates/protocol/src/entry/checkpoint.rs) records the release
only in the new field `released_detached`, in any format. 0.3.0 ignores that field.
`Operator::release_checkpoint` believes it, and so never asks the old owner to set
`checkpoint.released`.

Remedy: Before the commit, have `release_checkpoint` (or `checkpoint`) ask an attached disk's owner
for as long as `checkpoint.released` is false.
"""
# needs: cores=1 gib=1

import os

from cluster import Cluster
from common import attach, finish, say, show, write
from etcd_tools import cli, new_disk, stop_cleanly


def next_backup(release_while_detached):
    c = Cluster(hosts=3, flash_size="64M")
    c.launches = os.environ["PREVIOUS_TANDEM"]
    with c:
        c.launches = None
        stop_cleanly(c, "h1")
        c.start("h1")  # only h1 is upgraded
        n = new_disk(c, "d", "h1")
        assert write(n, 0, b"A") == 0
        n.close()

        def release():
            code, said = cli(c, "disk", "checkpoint", "d", "--job", "monday", "--release")
            assert code == 1 and "is released, but it had broken" in said, said

        c.run("disk", "checkpoint", "d", "--job", "monday")
        c.run("disk", "detach", "d", "--force")
        if release_while_detached:
            release()
        attach(c, "h2")
        release()
        say("`disk show` has the checkpoint", show(c).get("checkpoint"))
        code, said = cli(c, "disk", "checkpoint", "d", "--job", "tuesday")
        say(code, said)
        return code


assert next_backup(release_while_detached=False) == 0
finish(
    next_backup(release_while_detached=True),
    "a checkpoint that has been released twice, and that no command shows, still blocks the next backup",
)
