"""A disk's CHAP password is changed. Its owner's flash still has the earlier one.

Cause: a ledger is appended to, and its older rows stay until that part is written again.

Remedy: write the ledger anew, and erase the old one, when a password changes.
"""
# needs: cores=1 gib=1

import time

from arrays import sparse
from cluster import Cluster
from common import M, attach, connect, finish, write
from locks_and_keys import chap_target

OLD, NEW = "first-password", "later-password"
with (
    Cluster(hosts=3, flash_size="64M") as c,
    chap_target(OLD, sparse(c.dir / "lun", 100 * M)) as (target, set_password),
):
    c.run(
        "disk",
        "add",
        "d",
        "--volume",
        f"iscsi://tandem%{OLD}@{target}1",
        "--size",
        "16M",
        "--allow-preempt-without-abort",
    )
    assert write(connect(attach(c, "h1")), 0, b"A") == 0
    set_password(NEW)
    c.run(
        "disk",
        "add",
        "d",
        "--volume",
        f"iscsi://tandem%{NEW}@{target}1",
        "--size",
        "16M",
        "--allow-preempt-without-abort",
    )
    c.run("disk", "drain", "d")
    time.sleep(15)
    flash = c.flash("h1").read_bytes()
    assert NEW.encode() in flash
finish(OLD.encode() in flash, "flash still has a CHAP password that was replaced")
