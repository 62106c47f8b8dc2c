"""A cut at libvirt's switch-over leaves the guest at both ends, as in
cut_at_switch_over_lets_a_stale_guest_win. The source now keeps the disk, also after the heal, and
its writes are acknowledged. Then the source's guest is saved (or stops). Its hook finishes the
failed migration, and the stale copy overwrites all that was written since.

Promise: HOK2, M8, B3; HOK10 (the hook aborts a migration that libvirt gives up); architecture.md
(the disk moves if the source's QEMU has gone "without being stopped").

Cause: `settle` (crates/tandem/src/libvirt/disks.rs) has `has_arrived = here != to`, whatever
`ending` is, and a finish overrides the doubt of 835549a1. It also returns false there, so the
ticket is never ended, and `was_stopped` in switch_over.rs cannot come about through the hook.

Remedy: at the source, abort for `Ending::Saved`; for `Stopped`, do not finish while the daemon is
in doubt.
"""
# needs: cores=2 gib=2

import contextlib
import socket
import struct
import threading
import time

from cluster import Cluster
from common import finish, say, show
from libvirt_guests import count_on_disk, counting, counts, migration, ok, works
from libvirt_hosts import DISK, Libvirtd, domain

FINISH = 306  # REMOTE_PROC_DOMAIN_MIGRATE_FINISH3_PARAMS


def cable(path, to, pull):
    """Passes libvirt's calls on. `pull` runs as the last one arrives, and its answer is lost."""
    listener = socket.socket(socket.AF_UNIX)
    listener.bind(str(path))
    listener.listen()

    def messages(s):
        with contextlib.suppress(OSError):
            while head := s.recv(4, socket.MSG_WAITALL):
                body = s.recv(struct.unpack(">I", head)[0] - 4, socket.MSG_WAITALL)
                yield struct.unpack_from(">I", body, 8)[0], head + body

    def serve():
        near, far = listener.accept()[0], socket.socket(socket.AF_UNIX)
        far.connect(f"{to.root}/run/libvirt/libvirt-sock")

        def back():
            for call, data in messages(far):
                if call == FINISH and pull:
                    return near.shutdown(socket.SHUT_RDWR), far.shutdown(socket.SHUT_RDWR)
                near.sendall(data)

        threading.Thread(target=back, daemon=True).start()
        for call, data in messages(near):
            if call == FINISH and pull:
                pull()
            far.sendall(data)

    threading.Thread(target=serve, daemon=True).start()
    return f"qemu+unix:///system?socket={path}"


def case(verb):
    with Cluster(hosts=3, netns=True, flash_size="64M") as c:
        c.run("disk", "create", DISK, "--size", "64M")
        with Libvirtd(c, "h1") as h1, Libvirtd(c, "h2") as h2:
            ok(h1, f"create {domain(c, edit=counting)}")
            assert works(h1)
            say(
                h1.virsh(
                    migration(h2).replace(h2.uri, cable(c.dir / "cable", h2, lambda: c.cut("h2")))
                )
            )
            time.sleep(8)
            assert works(h1, 60)
            c.heal()
            assert not works(h2, 2, 12) and works(h1) and show(c, DISK)["attached_to"] == "h1"
            say("control: after the heal the source keeps the disk;", show(c, DISK)["detail"])
            ok(h1, verb)
            works(h2, 2, 10)
            h2.virsh("suspend example", 20)
            host = show(c, DISK)["attached_to"]
            found = count_on_disk(c, host)
            say(
                f"after `{verb}`: h1 was told that {counts(h1)[-1]} is written; h2 wrote {counts(h2)[:3]}; the disk is at {host}, and has {found}"
            )
            if verb.startswith("save"):
                say("restore:", h1.virsh("restore /run/saved"))
            return found < counts(h1)[-1]


bad = [it for it in ("save example /run/saved", "destroy example") if case(it)]
finish(
    bad,
    f"the source's hook gave the disk to the stale copy, which overwrote acknowledged writes, after: {bad}",
)
