"""A restart of a packaged daemon with 1,100 disks blocks its data thread on systemd for seconds.

The daemon takes its 4,400 sockets back from systemd, and then sends every one to systemd again, from the data thread
and on a blocking socket. systemd's work for that grows with the square of the disks: it used 0.5 s of processor time
for 300, 2.5 s for 600, and 8 to 10 s for 1,100. With the last, guests waited 7 to 15 s, and the log said "a data thread
is stuck: this host lets its lease in etcd lapse". By the code, a thread that is stuck for 10 s has the daemon killed,
and its next start would do the same. The control is the same restart with `FileDescriptorStoreMax=0`, in which no
thread is stuck, and guests wait about half as long.

It breaks docs/front-ends.md: "Under systemd the sockets stay open, so it is served as soon as the daemon is ready".
The watchdog in crates/tandem/src/daemon/watchdog.rs relies on data threads that never wait.

Cause: `Frontends::listen` in crates/frontend/src/frontends/exports.rs calls `SocketStore::keep` for every socket, even
one that `Directory::listen` has just taken from the store. `keep` and `forget` send from the calling thread.

Remedy: do not send back a socket that came from the store, and let a thread of its own talk to systemd.
"""

# needs: seconds=600 cores=4 gib=6
import time

from common import finish, say, wait
from site_kit import Site

DISKS = 1100


def restart(s):
    """Returns whether the daemon said that a data thread was stuck."""
    assert s.settled(120)
    before, began = len(s.journal("h1")), time.time()
    s.on("h1", "systemctl restart tandem-host")
    assert wait(
        120,
        lambda: s.try_on(
            "h1", "qemu-io -f raw -c 'write 0 4k' 'nbd+unix:///d1?socket=/run/tandem/d1.nbd'"
        )[0]
        == 0,
    )
    seconds = time.time() - began
    assert s.settled(120)
    lines = [it for it in s.journal("h1")[before:].splitlines() if "watchdog" in it.lower()]
    say(f"served {seconds:.1f} s after the restart began", *lines)
    return any("is stuck" in it for it in lines)


with Site(device="64G") as s:
    make = "tandem disk create d{} --size 16M && tandem disk attach d{} --host h1"
    s.on("admin", f"seq {DISKS} | xargs -P 16 -I{{}} sh -c '{make}' >/dev/null")
    assert wait(60, lambda: int(s.unit("h1", "NFileDescriptorStore")) == 4 * DISKS)
    stuck = [restart(s) for _ in range(2)]

    s.on(
        "h1",
        "mkdir /etc/systemd/system/tandem-host.service.d && cd $_ && printf '[Service]\\nFileDescriptorStoreMax=0\\n' >store.conf",
    )
    s.on(
        "h1", "systemctl stop tandem-host && systemctl daemon-reload && systemctl start tandem-host"
    )
    say("control, without the store:")
    assert not restart(s)
    finish(
        any(stuck),
        f"in {sum(stuck)} of 2 restarts the data thread was stuck on systemd, and the host stopped renewing its lease",
    )
