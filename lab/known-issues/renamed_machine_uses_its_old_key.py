"""A host is retired and replaced under its name, and its repaired machine later joins as a new
host. A bundle deletes nothing, so the revoked key is still there. The daemon and `doctor` use the
new key. But `tandem status` and the other commands that only look take the old one, and so say that
etcd and every host are down. The loop `until tandem status --check` of upgrades.md never ends on
that machine.

Breaks: INS3 (on a host, the commands that only look work with the host's key), and OBS1: `--check`
exits with 2, for a healthy cluster that it could not look at.

Cause: `Config::own_role` (crates/admin/src/certificates.rs) takes the first host of the config
whose key file exists, and ignores `TANDEM_HOST` and `host.env`.

Remedy: prefer the host that `host.env` names, and pass over a key that the list beside it revokes.
"""
# needs: cores=1 gib=1

from common import finish, say
from installed_site import Site

with Site(members=(9,), flash="64M") as s:
    s.run("host", "evacuate", "h2")
    s.stop("h2")
    (s.etc(12) / "flash").unlink()
    s.t("host", "retire", "h2", "--timeout", "8s")
    s.bundle(9)
    s.run("host", "retire", "h2")
    s.hosts["h2"]["at"] = 22
    s.hosts["h4"] = {"at": 14, "domain": "rack1"}
    s.hosts["h5"] = {"at": 12, "domain": "rack2"}
    s.save()
    s.distribute()
    for host in "h2", "h4", "h5":
        s.start(host)
    assert s.t("status", "--check", on="h4")[0] == 0, (
        "the control failed: a new host on a new machine"
    )
    code, text = s.t("status", "--check", on="h5")
    say(text.split("\n\n")[0])
finish(
    code,
    f"on a machine that was another host before, status --check exits with {code} although the cluster is healthy",
)
