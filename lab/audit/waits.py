"""The longest wait of a guest's request under each kind of fault, and with none.

These are measurements, and no verdict depends on them: the audit shares its machine.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

NO_FAULT, SEVERAL = "no fault", "several faults"
CENSUS = "everything paused"  # It comes amid other faults, and must not hide them.


class Fault(NamedTuple):
    """Times are in ns. A fault is blamed until its episode has `settled`."""

    kind: str
    target: str
    begin: float
    mended: float
    settled: float


class Request(NamedTuple):
    """An answered request of a guest on `host`. Times are in ns."""

    host: str
    begin: float
    end: float


class Wait(NamedTuple):
    """In seconds. `after_mending` leaves out the time for which something was still broken."""

    longest: float = 0
    after_mending: float = 0
    requests: int = 0
    where: str = ""

    def merged(self, other: "Wait") -> "Wait":
        return max(self, other)._replace(
            after_mending=max(self.after_mending, other.after_mending),
            requests=self.requests + other.requests,
        )


def _running(begin: float, end: float, pauses: list[Fault]) -> float:
    """The seconds between two moments for which no census had the cluster paused."""
    paused = sum(max(0, min(end, pause.mended) - max(begin, pause.begin)) for pause in pauses)
    return max(0, end - begin - paused) / 1e9


def longest(requests: Iterable[Request], faults: list[Fault], hosts: list[str]) -> dict[str, Wait]:
    """Groups the requests by the fault that they met."""
    waits: dict[str, Wait] = {}
    for host, begin, end in requests:
        met = [fault for fault in faults if fault.begin < end and begin < fault.settled]
        pauses = [fault for fault in met if fault.kind == CENSUS]
        met = [fault for fault in met if fault.kind != CENSUS] or met
        label = SEVERAL if met else NO_FAULT
        if len(met) == 1:
            label = met[0].kind
            if met[0].target in hosts:
                label += " (the guest's)" if met[0].target == host else " (another)"
        calm_from = max([begin, *(fault.mended for fault in met)])
        wait = Wait(_running(begin, end, pauses), _running(calm_from, end, pauses), 1)
        waits[label] = waits.get(label, Wait()).merged(wait)
    return waits


def table(rounds: dict[str, dict[str, Wait]]) -> Iterator[str]:
    """The lines of the report, from each round's waits."""
    worst: dict[str, Wait] = {}
    for name, waits in rounds.items():
        for label, wait in waits.items():
            worst[label] = worst.get(label, Wait()).merged(wait._replace(where=name))
    yield f"{'the longest wait under':52}{'in all':>9}{'once mended':>13}{'requests':>13}  round"
    for label in sorted(worst, key=lambda label: (label != NO_FAULT, label)):
        seconds, after_mending, requests, where = worst[label]
        yield f"{label:52}{seconds:7.2f} s{after_mending:11.2f} s{requests:13,}  {where}"
