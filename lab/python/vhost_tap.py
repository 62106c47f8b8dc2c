"""A proxy on a vhost-user socket, which does to QEMU the worst that a back end can."""

import contextlib
import os
import socket
import struct
import threading
from pathlib import Path

SET_BACKEND_REQ_FD = 21
HEADER = struct.Struct("III")


class Tap:
    """Listens at `path`, and passes one connection on to `target`."""

    def __init__(self, path: Path, target: str) -> None:
        self.requests: list[int] = []
        self._channel: socket.socket | None = None
        self._qemu: socket.socket
        self._listener = socket.socket(socket.AF_UNIX)
        self._listener.bind(str(path))
        self._listener.listen()
        self._daemon = socket.socket(socket.AF_UNIX)
        self._daemon.connect(target)
        threading.Thread(target=self._serve, daemon=True).start()

    def refuse(self) -> None:
        """Hangs up on QEMU, and lets it connect no more."""
        for each in (self._listener, self._qemu):
            each.shutdown(socket.SHUT_RDWR)

    def stall(self) -> None:
        """Sends half a header on the back end's channel. QEMU's main loop waits for the rest."""
        assert self._channel, "QEMU has opened no channel"
        self._channel.send(bytes(HEADER.size // 2))

    def _serve(self) -> None:
        self._qemu, _ = self._listener.accept()
        threading.Thread(target=self._copy, args=(self._daemon, self._qemu), daemon=True).start()
        self._copy(self._qemu, self._daemon)

    def _copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError, struct.error):
            while True:
                header, files, _, _ = socket.recv_fds(source, HEADER.size, 8)
                code, _, size = HEADER.unpack(header)
                body = source.recv(size, socket.MSG_WAITALL) if size else b""
                if source is self._qemu:
                    self.requests.append(code)
                    if code == SET_BACKEND_REQ_FD:
                        self._channel = socket.socket(fileno=os.dup(files[0]))
                socket.send_fds(sink, [header + body], files)
                for file in files:
                    os.close(file)
