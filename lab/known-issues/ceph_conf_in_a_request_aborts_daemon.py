"""One `disk add` through the admin API, with a control plane's key, aborts the daemon that is
asked. The request only has to give `rbd://POOL/IMAGE?conf=PATH` with a file that librados chokes
on: a ceph.conf that was saved with a BOM, or one with a mistyped `ms_type`. The file must be on the
host. No Ceph cluster is needed, only librbd on the host (seen with Debian 12's 16.2.15). api.md
tells a caller whose host is down to "send the command again to any host", and one that does so
stops every daemon of the cluster.

Promise: D14 (bad input gets a clear error, and the daemon stays up) and D5. security.md lets a
control plane's key "have a host connect to a volume's address", and not stop it.

Cause: Since `/v1/operations`, `disk add` runs inside the daemon (crates/admin/src/api/errands.rs,
`Errands::run`), which guards only against Rust's panics. crates/array/src/rbd/client.rs passes the
caller's path to `rados_conf_read_file` and `rados_connect`, whose assertions call abort().

Remedy: Try a new volume's Ceph configuration in a child process first, or let the API name only
files that the host's config lists.
"""
# needs: cores=1 gib=1

from admin_api import Api
from cluster import Cluster
from common import attach, connect, finish, log, say, within, write

with Cluster(hosts=3, flash_size="64M", polling="never") as c:
    c.run("disk", "create", "d", "--size", "16M")
    uri = attach(c, "h3")

    def saved(name, text):
        (c.dir / name).write_text(text)
        return c.dir / name

    def add(conf):
        """Asks one host after another, until one answers. Returns the hosts that died."""
        guest = connect(uri)
        assert write(guest, 0, b"A") == 0
        for host in c.hosts:
            try:
                status, answer = Api(c, host, "control").op(
                    "disk add",
                    name="new",
                    volume=f"rbd://pool/image?conf={conf}&id=tandem",
                    timeout="3s",
                )
            except OSError:
                continue
            say(conf, status, answer.get("error") or answer)
            assert status >= 400
            break
        dead = [host for host in c.hosts if not c.alive(host, wait=0.3)]
        say(conf, "dead:", dead, "| another guest's write gives", within(5, write, guest, 0, b"B"))
        guest.close()
        for host in dead[:1]:
            say(
                *[
                    line[-150:]
                    for line in log(c, host).splitlines()
                    if "Assertion" in line or "FAILED" in line
                ][-1:]
            )
        for host in dead:
            c.start(host)
        return dead

    plain = "[global]\nmon_host = 127.0.0.1:1\n"
    assert not add(saved("plain.conf", plain))
    deaths = {
        str(conf): add(conf)
        for conf in (
            saved("bom.conf", "\ufeff" + plain),
            saved("typo.conf", plain + "ms_type = asnyc\n"),
        )
    }
finish(any(deaths.values()), f"a request with a control plane's key aborted daemons: {deaths}")
