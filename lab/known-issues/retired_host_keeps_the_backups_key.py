"""A host that made backups can still command the cluster after `host retire`, and nothing says so.

docs/backups.md has the backups' key copied to every host that makes backups, which is every hypervisor. After the
steps of docs/security.md for a stolen machine, `certs check` passes. Yet with that machine's own files a caller still
reads every host's figures, ends the checkpoint of any running backup, and makes a checkpoint of any disk for ten years.
That disk then stops destaging, its backups are refused, and so is `disk detach`. The operator can release the
checkpoint, and the caller can make another. The control is the same machine's host key, which is refused.

It breaks docs/security.md: Tandem "does not trust ... a retired host". That page's steps for a theft replace the
authority only "if the machine also ran etcd", and "Removing a host for good" in docs/upgrades.md names no other key.

Cause: there is one key for all backups, and it cannot be revoked. `Contents::revokes` in crates/tls/src/credentials.rs
applies the list to hosts only, and `Serial::of` in crates/tls/src/certificate.rs gives the key the monitor's number.

Remedy: give each host a backups' key of its own, in its bundle, and revoke that with the host's. It could then be
limited to that host's disks too. Until then, have both pages and `host retire` say that the authority must be replaced.
"""

# needs: cores=2 gib=2
import contextlib
import http.client
import json
import shutil
import ssl

from common import finish, say, wait
from installed_site import Site


def ask(s, certs, key, command):
    try:
        _, text = s.https(11, 7411, "GET", "/v1/versions/disks/db", key=key, certs=certs)
    except OSError as error:
        return None, repr(error)
    tls = ssl.create_default_context(cafile=certs / "ca.crt")
    tls.load_cert_chain(certs / f"{key}.crt", certs / f"{key}.key")
    with contextlib.closing(
        http.client.HTTPSConnection(s.ip(11), 7411, context=tls, timeout=30)
    ) as link:
        link.request(
            "POST",
            "/v1/operations",
            json.dumps({"command": "disk checkpoint", "name": "db", **command}),
            {"If-Match": json.loads(text)["etag"]},
        )
        answer = link.getresponse()
        return answer.status, answer.read().decode()


with Site(hosts=4, flash="64M") as s:
    s.disk("db", "h1")
    assert s.settled()
    for name in "backup.crt", "backup.key":
        shutil.copy(s.dir / "certs" / name, s.etc("h4") / "certs")
    stolen = shutil.copytree(s.etc("h4") / "certs", s.dir / "stolen")
    assert not (stolen / "etcd.key").exists(), "h4 runs no etcd"

    s.kill("h4")
    assert wait(30, lambda: not s.host("h4")["up"])
    s.t("host", "retire", "h4")
    s.bundle(9)  # The test array has a machine of its own.
    assert wait(30, lambda: s.tell("host", "retire", "h4")[0] == 0)
    for member in s.members:
        s.stop(f"etcd{member}")
        s.start_etcd(member)
        assert wait(30, lambda: s.member(member) and s.leader())
    assert wait(30, lambda: s.t("certs", "check")[0] == 0)
    s.tell("certs", "check")
    assert wait(30, lambda: s.run("disk", "show", "db")["state"] == "write-back")

    assert ask(s, stolen, "host-h4", {"job": "x"})[0] is None
    say("control: the retired machine's host key is refused")

    s.run("disk", "checkpoint", "db", "--job", "nightly")
    released = ask(s, stolen, "backup", {"job": "nightly", "release": True})
    made = ask(s, stolen, "backup", {"job": "thief", "keep_for": "87600h"})
    say("with its other key:", released, made)
    is_refused = [
        s.tell(*it)[0] != 0
        for it in (("disk", "checkpoint", "db", "--job", "tomorrow"), ("disk", "detach", "db"))
    ]
    finish(
        released[0] == made[0] == 200 and all(is_refused),
        "a retired host ended a backup's checkpoint, and keeps a disk from backups and from a detach",
    )
