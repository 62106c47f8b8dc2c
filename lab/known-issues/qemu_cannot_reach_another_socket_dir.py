"""`socket_dir` is too long for a socket's address, and the daemon runs as the packaged unit runs it:
as its own user, with `UMask=0077` and `PrivateTmp=yes`. (`setpriv` and `unshare` give it those.)
Not even root can open the printed address.

Promise: FRE1: "the printed path works however long `socket_dir` is".

Cause: `shortcut` (crates/frontend/src/address.rs) is a link in /tmp, which is the daemon's private
one. Where `fs.protected_symlinks` is on, no other user could follow that link anyway (not run).

Remedy: put the link in /run/tandem. See journal/bugs/qemu-cannot-reach-another-socket-dir.md.
"""
# needs: cores=1 gib=1

import subprocess

from common import finish, say
from installed_site import Site, sh


class Packaged(Site):
    def spawn(self, name, n, argv, env={}):
        if name in self.hosts:
            sh(f"chmod 755 {self.dir}; chown -R 1501:1501 {self.etc(n)}")
            argv = [
                "unshare",
                "--mount",
                "sh",
                "-c",
                'mount -t tmpfs tmp /tmp; umask 077; exec setpriv --reuid 1501 --regid 1501 --clear-groups "$@"',
                "-",
                *argv,
            ]
        super().spawn(name, n, argv, env)


def opens(uri, user="setpriv --reuid 1502 --regid 1502 --groups 1501"):
    done = subprocess.run(
        [*user.split(), "qemu-io", "-f", "raw", "-c", "write 0 4k", uri],
        capture_output=True,
        text=True,
    )
    say(uri, done.stderr.strip()[-60:] or "works")
    return done.returncode == 0


s = Packaged(members=(8,), flash="64M")
s.hosts["h1"]["socket_dir"], s.hosts["h3"]["socket_dir"] = (
    "state",
    "sockets-of-the-disks-of-this-hypervisor-in-the-second-zone",
)
with s:
    assert opens(s.disk("folder-exists", "h1"))
    assert opens(s.disk("folder-is-made", "h2"))
    works = opens(s.disk("path-is-long", "h3"), user="")
finish(not works, "under the packaged unit, the printed address fails if `socket_dir` is long")
