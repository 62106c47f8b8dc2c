"""The destination's cable is pulled just as libvirt tells it to finish a live migration. libvirt
gets no answer, so `virsh migrate` fails and the source resumes by itself. The source keeps its
disk, and its writes are acknowledged for as long as the cut lasts. When the cable is back, the copy
at the destination, whose memory is from the switch-over, takes the disk and overwrites them. The
rightful guest gets errors, and the stale one has the ticket. One partition, and no operator.

Promise: HOK2 and M8: a guest does not resume after anybody else has written to its disks.
docs/promises.md gives "Use the libvirt hook" as the remedy when "a migration leaves both ends
running". B3: a stale owner never puts an older version over a newer one.

Cause: the destination is admitted once, at `started`, as `Tickets::next`
(crates/protocol/src/entry/ticket.rs). The source's writes never end that, even after its device has
stopped for the switch-over and started again, and the intent does not expire. So the handover is
granted however late it comes.

Remedy: a source whose guest writes after a switch-over (over vhost-user: its rings stopped while
logging, and started again) must end the intent before it acknowledges. Over NBD, the source's hook
or daemon must learn that libvirt's job has failed.

libvirt's own connection is a Unix socket here, so a proxy stands for its part of the cable. It
hangs up at once, where libvirt's keepalive would after 30 s.
"""
# needs: cores=1 gib=1

import contextlib
import socket
import struct
import threading

from cluster import Cluster
from common import finish, say, show
from libvirt_guests import console, count_on_disk, counting, counts, migration, ok, works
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


def case(example, is_cut):
    with Cluster(hosts=3, netns=True, flash_size="64M") as c:
        c.run("disk", "create", DISK, "--size", "64M")
        with Libvirtd(c, "h1") as h1, Libvirtd(c, "h2") as h2:
            ok(h1, f"create {domain(c, example, counting)}")
            assert works(h1)
            uri = cable(c.dir / "cable", h2, is_cut and (lambda: c.cut("h2")))
            say(
                example,
                "cut" if is_cut else "control",
                h1.virsh(migration(h2).replace(h2.uri, uri)),
            )
            switched = counts(h1)[-1]
            if is_cut:
                assert works(h1, 120)
                say(
                    "the source has counted on from",
                    switched,
                    "to",
                    counts(h1)[-1],
                    "and the disk is at",
                    show(c, DISK)["attached_to"],
                )
                c.heal()
            ran = works(h2, 2, 40)
            h1.virsh("suspend example")
            h2.virsh("suspend example")
            host = show(c, DISK)["attached_to"]
            found = count_on_disk(c, host)
            say(
                f"h1 was told that {counts(h1)[-1]} is written; h2 wrote {counts(h2)[:3]}; the disk is at {host}, and has {found}; h1's guest failed: {'FAILED' in console(h1)}"
            )
            assert ran or is_cut
            return found < counts(h1)[-1]


assert not case("domain.xml", False)
bad = [it for it in ("domain.xml", "domain-nbd.xml") if case(it, True)]
finish(
    bad,
    f"after one partition, a guest with memory from the switch-over took the disk and overwrote acknowledged writes: {bad}",
)
