"""Breaking libvirt's connection at the switch-over of a migration."""

import contextlib
import socket
import struct
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from xml.sax.saxutils import escape

from libvirt_hosts import Libvirtd

# The kit's counting guest reads before each write, and so would never get as far as one.
COUNT = (
    '"eval while echo $((n += 1)) >/n && dd if=/n of=/dev/vda bs=4k conv=sync,fsync 2>/dev/null;'
    ' do echo progress $n; usleep 100000; done"'
)
FINISH = 306  # REMOTE_PROC_DOMAIN_MIGRATE_FINISH3_PARAMS


def cable(path: Path, to: Libvirtd, pull: Callable[[], object] | None) -> str:
    """Passes libvirt's calls on. `pull` runs as the last one arrives, and its answer is lost."""
    listener = socket.socket(socket.AF_UNIX)
    listener.bind(str(path))
    listener.listen()

    def messages(s: socket.socket) -> Iterator[tuple[int, bytes]]:
        with contextlib.suppress(OSError):
            while head := s.recv(4, socket.MSG_WAITALL):
                body = s.recv(struct.unpack(">I", head)[0] - 4, socket.MSG_WAITALL)
                yield struct.unpack_from(">I", body, 8)[0], head + body

    def serve() -> None:
        near, far = listener.accept()[0], socket.socket(socket.AF_UNIX)
        far.connect(f"{to.root}/run/libvirt/libvirt-sock")

        def back() -> None:
            for call, data in messages(far):
                if call == FINISH and pull:
                    near.shutdown(socket.SHUT_RDWR)
                    far.shutdown(socket.SHUT_RDWR)
                    return
                near.sendall(data)

        threading.Thread(target=back, daemon=True).start()
        for call, data in messages(near):
            if call == FINISH and pull:
                pull()
            far.sendall(data)

    threading.Thread(target=serve, daemon=True).start()
    return f"qemu+unix:///system?socket={path}"


def writing(xml: str) -> str:
    return xml.replace("churn", escape(COUNT))
