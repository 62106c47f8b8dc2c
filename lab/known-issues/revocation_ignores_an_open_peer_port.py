"""A member of etcd answers callers with no key at its peer port, so a revocation shuts nobody out.
`host retire` exits with 0 all the same.

Cause: a revocation checks only client ports and the list of members. See
journal/bugs/failed-command-hides-its-first-step.md.

Remedy: finish the revocation, and then fail and name that port.
"""
# needs: cores=1 gib=1

from common import finish, wait
from installed_site import Site

with Site(flash="64M", members=(8,)) as s:
    s.stop("etcd8")
    s.start_etcd(
        8,
        ETCD_PEER_CLIENT_CERT_AUTH=None,
        ETCD_PEER_TRUSTED_CA_FILE=None,
        ETCD_PEER_CERT_ALLOWED_CN=None,
    )
    assert (
        wait(30, lambda: s.https(8, 2380, "GET", "/version", key=None, timeout=3)[0] == 200)
        and s.settled()
    )
    s.kill("h3")
    s.tell("host", "retire", "h3")
    for machine in 8, 9, "h1", "h2":
        s.bundle(machine)
    code, _ = s.tell("host", "retire", "h3")
finish(code == 0, "`host retire` succeeded although etcd's peer port answers a caller with no key")
