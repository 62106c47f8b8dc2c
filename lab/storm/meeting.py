"""A barrier for all machines. Each says yes or no, and learns whether all said yes.

Nothing else passes between the machines' scripts: each knows the whole plan. The first machine
counts the votes. A machine that hangs up or stays silent is left out from then on.
"""

import contextlib
import socket
import threading
import time

from fleet import MEETING_PORT, Fleet, Machine

ARRIVAL_SECONDS = 120
SILENCE_SECONDS = 900


class Meeting:
    def __init__(self, fleet: Fleet, machine: Machine) -> None:
        chair = fleet.machines[0]
        if machine == chair:
            count = len(fleet.machines)
            listener = socket.create_server(("", MEETING_PORT), backlog=count)
            threading.Thread(target=count_votes, args=(listener, count)).start()
        self.link = dial(chair.address, MEETING_PORT, ARRIVAL_SECONDS)
        self.link.settimeout(None)
        self.meet()

    def meet(self, vote: bool = True) -> bool:
        self.link.sendall(b"y" if vote else b"n")
        answer = self.link.recv(1)
        if not answer:
            raise SystemExit("some machines never came, or the first has gone on without this one")
        return answer == b"y"

    def close(self) -> None:
        self.link.close()


def dial(address: str, port: int, seconds: float) -> socket.socket:
    """Waits for somebody to listen there."""
    deadline = time.monotonic() + seconds
    while True:
        try:
            link = socket.create_connection((address, port), 10)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)
        else:
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            return link


def count_votes(listener: socket.socket, count: int) -> None:
    with contextlib.ExitStack() as links:
        with listener:
            listener.settimeout(ARRIVAL_SECONDS)
            present = [links.enter_context(listener.accept()[0]) for _ in range(count)]
        for link in present:
            # A machine that has vanished holds the others up for 40 s.
            link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for setting in socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL:
                link.setsockopt(socket.IPPROTO_TCP, setting, 4)
        while present:
            deadline = time.monotonic() + SILENCE_SECONDS
            votes = {link: hear(link, deadline) for link in present}
            present = [link for link, vote in votes.items() if vote]
            for link in present:
                with contextlib.suppress(OSError):
                    link.sendall(b"n" if b"n" in votes.values() else b"y")


def hear(link: socket.socket, deadline: float) -> bytes:
    link.settimeout(max(0.01, deadline - time.monotonic()))
    with contextlib.suppress(OSError):
        if vote := link.recv(1):
            return vote
    link.close()
    return b""
