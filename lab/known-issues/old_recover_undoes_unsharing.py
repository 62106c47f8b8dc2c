"""Before the commit, a detached disk is set to `--shared=false`, and two hosts record that. etcd is
then restored from an earlier snapshot, and is recovered with 0.3.0's `tandem recover`, which hosts
allow until the commit. The disk is shared again, and nothing says so, so a second guest would not
be refused. 0.4.0's `recover` keeps the setting.

Promise: UPG2, and changing-a-disk.md (`disk set` has two hosts record a setting, so that it
survives `tandem recover`). The runbook does advise repeating "any `disk set` that may have been
lost".

Cause: 0.3.0's `Entry::keep_latest_settings` takes the later `settings_version`, but not
`is_shared`, which is an unknown field to it.

Remedy: have hosts of 0.4.0 refuse the older `recover` before the commit too.
"""
# needs: cores=1 gib=1

import os
import time

from cluster import Cluster
from common import finish
from etcd_tools import cli, entry, new_disk, restore_etcd, snapshot_etcd, stop_cleanly

OLD = os.environ["PREVIOUS_TANDEM"]


def is_shared_afterwards(recover_with):
    c = Cluster(hosts=3, flash_size="64M")
    c.launches = OLD
    with c:
        c.launches = None
        for host in c.hosts:
            stop_cleanly(c, host)
            c.start(host)
        new_disk(c, "d", "h1").close()
        c.run("disk", "set", "d", "--shared")
        c.run("disk", "detach", "d")
        time.sleep(0.3)
        snapshot_etcd(c)
        c.run("disk", "set", "d", "--shared=false")
        restore_etcd(c)
        code, said = cli(c, "recover", "--yes", "--restored", binary=recover_with)
        assert code == 0, said
        return entry(c)["spec"].get("is_shared", False)


assert not is_shared_afterwards(recover_with=None)
finish(
    is_shared_afterwards(recover_with=OLD),
    "0.3.0's recovery made a disk shared again, although two ledgers had the later setting",
)
