"""A member of etcd has TLS on its peer port, but asks for no certificate there, as when an existing
etcd keeps its own peer settings. That port then answers a caller with no key at all. `tandem certs
check` says "Every port admits the keys that it should, and no others", and exits with 0.

Breaks: SEC7, and security.md: "`tandem certs check` tries every port at any time. Run it after any
change to etcd's settings."

Cause: `check_ports` (crates/admin/src/operations/keys.rs) knocks only at `Config::services` and the
admin ports. `check_members` judges a peer port by its URL's scheme alone.

Remedy: knock at each member's peer URL with the monitor's key and a host's, and fail if either
completes a request or even the handshake.
"""
# needs: cores=1 gib=1

from common import finish, say, wait
from installed_site import Site


def answers_without_a_key(s):
    try:
        return s.https(12, 2380, "GET", "/version", key=None, timeout=3)[0] == 200
    except OSError:
        return False


with Site(flash="64M") as s:
    assert not answers_without_a_key(s) and s.t("certs", "check")[0] == 0, (
        "the control failed: etcd.env as the bundle has it"
    )
    s.stop("etcd12")
    s.start_etcd(
        12,
        ETCD_PEER_CLIENT_CERT_AUTH=None,
        ETCD_PEER_TRUSTED_CA_FILE=None,
        ETCD_PEER_CERT_ALLOWED_CN=None,
        SSL_CERT_FILE=str(s.etc(12) / "certs/ca.crt"),
    )
    assert wait(30, lambda: s.etcdctl("get", "x", at=[12])[0] == 0) and answers_without_a_key(s)
    code, _ = s.tell("certs", "check")
    say("status names", s.problems())
finish(code == 0, "certs check passes although etcd's peer port answers a caller with no key")
