"""An iSCSI portal that holds chosen writes, as a proxy or a deep queue in the network can."""
# mypy: allow-untyped-calls

import contextlib
import socket
import threading
from collections.abc import Callable

from arrays import Valve

HEADER_BYTES, LOGIN = 48, 3


class HoldingPortal(Valve):
    """Leads to `portal`. From the first command whose data `is_wanted` on, it keeps what that
    connection sends, until its sender has gone and `deliver()` is called."""

    def __init__(self, portal: str) -> None:
        self.is_wanted: Callable[[bytes], bool] = lambda _: False
        self.is_holding, self._delivering = threading.Event(), threading.Event()
        self._digest_bytes = 0
        super().__init__(portal)

    def deliver(self) -> None:
        self._delivering.set()

    def _pump(self, source: socket.socket, sink: socket.socket, is_inward: bool) -> None:
        if not is_inward:
            return self._pump_answers(source, sink)
        held = b""
        with contextlib.suppress(OSError), source.makefile("rb") as stream:
            while len(header := stream.read(HEADER_BYTES)) == HEADER_BYTES:
                header += stream.read(0 if header[0] & 0x3F == LOGIN else self._digest_bytes)
                data = stream.read((int.from_bytes(header[5:8], "big") + 3) // 4 * 4)
                if held or self.is_wanted(data):
                    held += header + data
                    self.is_holding.set()
                else:
                    sink.sendall(header + data)
        if held:
            self._delivering.wait()
            with contextlib.suppress(OSError):
                sink.sendall(held)
        # A target drops the commands of a connection that closes before it has run them.
        threading.Timer(1, self._hang_up, [sink]).start()

    def _pump_answers(self, target: socket.socket, initiator: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := target.recv(1 << 18):
                if b"HeaderDigest=CRC32C" in data:
                    self._digest_bytes = 4
                initiator.sendall(data)
        self._hang_up(initiator)

    @staticmethod
    def _hang_up(connection: socket.socket) -> None:
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)
