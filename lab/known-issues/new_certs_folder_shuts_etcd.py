"""If /etc/tandem/certs is deleted and unpacked anew under the packaged daemon, that machine's etcd admits nobody.

An operator, or a tool that manages files, clears the folder before it unpacks a bundle. No document asks for that while
the daemon runs, and none warns of it. etcd needs certs/revoked/keys.crl, which no bundle has and the daemon writes. But
the daemon's sandbox has only the old folder writable, so it logs "Read-only file system" and never makes the file. Done on
every host, that stops etcd for the whole cluster. `certs check` advises a new bundle and a restart of etcd, and neither
helps. A restart of tandem-host does. The control is the same bundle, unpacked over the old folder.

It breaks docs/security.md: "Daemons and etcd use it as soon as you unpack it, without a restart".

Cause: `ReadWritePaths=-/etc/tandem/certs/revoked` in packaging/systemd/tandem-host.service is a bind mount of the folder
that was there at the start. `RevocationList::store` in crates/tls/src/revocation.rs then fails for good.

Remedy: make a folder writable that outlives `certs`, such as /etc/tandem, whose files belong to root anyway. Have
`status` and `doctor` report a list that cannot be stored.
"""

# needs: seconds=300 cores=2 gib=3
import time

from common import finish, say, wait
from site_kit import Site


def etcd_works(s):
    return bool(
        wait(15, lambda: s.try_on("admin", "tandem disk create d --size 16M --timeout 5s")[0] == 0)
    )


with Site(flash="64M") as s:
    for host in s.hosts:
        s.bundle(host)
    time.sleep(2)
    assert etcd_works(s)
    say("control: bundles that are unpacked over the old folders do no harm")

    for host in s.hosts:
        s.on(host, "rm -r /etc/tandem/certs")
        s.bundle(host)
    time.sleep(2)
    is_shut = not etcd_works(s)
    if is_shut:
        s.tell("admin", "tandem certs check")
        s.tell("h1", "journalctl -o cat -u tandem-host --grep 'Read-only' -n 1")
        for host in s.hosts:
            s.bundle(host)
        s.on_hosts("systemctl restart etcd")
        assert not etcd_works(s)
        say("a new bundle and a restart of etcd change nothing")
        s.on_hosts("systemctl restart tandem-host")
        assert etcd_works(s)
        say("a restart of the daemons mends it")
    finish(
        is_shut,
        "etcd admits nobody, because the daemons cannot write the revocation list into the new folder",
    )
