"""A disk on a LUN with CHAP has never been attached. Any host's key reads its password from etcd,
and may write there too. The monitor's key is refused.

Cause: every host may have to take any disk over, and etcd gives all of their keys the same rights.
See X13 in journal/exceptions.md.

Remedy: none is known, short of a service in front of etcd.
"""
# needs: cores=1 gib=1

from arrays import sparse
from cluster import Cluster
from common import M, finish
from locks_and_keys import chap_target, etcdctl, steal

PASSWORD = "first-password"
with (
    Cluster(hosts=3, flash_size="64M") as c,
    chap_target(PASSWORD, sparse(c.dir / "lun", 100 * M)) as (target, _),
):
    c.run(
        "disk",
        "add",
        "d",
        "--volume",
        f"iscsi://tandem%{PASSWORD}@{target}1",
        "--size",
        "16M",
        "--allow-preempt-without-abort",
    )
    assert etcdctl(c, steal(c, "monitor"), "get", "--prefix", "/tandem/") is None, (
        "the control failed"
    )
    entries = etcdctl(c, steal(c, "host-h3"), "get", "--prefix", "/tandem/") or ""
finish(PASSWORD in entries, "a host's key read the CHAP password of a disk that it has never had")
