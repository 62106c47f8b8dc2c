"""The machines' files, cut into acts."""

import collections
import gzip
import itertools
import json
import math
import statistics
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from fleet import Fleet, Machine

Entry = dict[str, Any]
WITHOUT_LOAD = ("up", "disks", "verify")


@dataclass
class Part:
    """One machine's part in one act."""

    machine: Machine
    start: float
    entries: list[Entry] = field(default_factory=list)
    guests: Entry | None = None

    def of(self, kind: str) -> list[Entry]:
        return [it for it in self.entries if it["kind"] == kind]

    def readings(self, name: str) -> list[Any]:
        return [it[name] for it in self.of("reading") if name in it]

    def growth(self, name: str) -> float:
        """Of a counter, which a restart sets back."""
        return sum(more for _, more in self.rises(name))

    def rises(self, name: str) -> list[tuple[float, float]]:
        """When it was seen to have risen, in seconds into the act, and by how much."""
        pairs = itertools.pairwise(it for it in self.of("reading") if name in it)
        return [(b["at"] - self.start, b[name] - a[name]) for a, b in pairs if b[name] > a[name]]

    def rate(self, name: str) -> float | None:
        times = [it["at"] for it in self.of("reading") if name in it]
        return self.growth(name) / (times[-1] - times[0]) if len(times) > 1 else None

    def share_of_cores(self, name: str) -> float | None:
        return self.growth(name) / ticks if (ticks := self.growth("ticks")) else None

    def unprotected(self) -> list[float]:
        """The seconds into the act at which some disk of this host lacked a copy."""
        return [
            it["at"] - self.start for it in self.of("reading") if it.get("is_protected") is False
        ]

    def seconds(self) -> float:
        ends: list[float] = [it["at"] for it in self.of("end") or self.entries[-1:]]
        return ends[0] - self.start


@dataclass
class Act:
    name: str
    parts: list[Part] = field(default_factory=list)

    def with_role(self, role: str) -> list[Part]:
        return [it for it in self.parts if it.machine.role == role]

    @property
    def hosts(self) -> list[Part]:
        """Those whose daemons ran."""
        return [it for it in self.with_role("host") if it.readings("full") and not it.of("killed")]

    @property
    def is_fault(self) -> bool:
        return self.name.split()[0] in ("host", "rack", "wave")

    def seconds(self) -> float:
        return statistics.median(it.seconds() for it in self.parts)


class Records:
    def __init__(self, fleet: Fleet, results: Path) -> None:
        self.fleet = fleet
        self.diaries: dict[Machine, list[Entry]] = {}
        self.warnings: collections.Counter[str] = collections.Counter()
        acts: dict[tuple[str, int], Act] = {}
        for path in sorted(results.rglob("*.json.gz")):
            file = json.loads(gzip.decompress(path.read_bytes()))
            machine = fleet.named(file["name"])
            self.diaries[machine] = file["diary"]
            self.warnings.update(file["warnings"])
            repeats: collections.Counter[str] = collections.Counter()
            for name, part in cut(machine, file["diary"]):
                repeats[name] += 1
                acts.setdefault((name, repeats[name]), Act(name)).parts.append(part)
        self.acts = sorted(acts.values(), key=lambda it: it.parts[0].start)
        self.loaded = [it for it in self.acts if it.name not in WITHOUT_LOAD]
        self.links = {machine: it["bytes_per_second"] for machine, it in self.of("link")}

    def of(self, kind: str) -> list[tuple[Machine, Entry]]:
        return [
            (who, it) for who, diary in self.diaries.items() for it in diary if it["kind"] == kind
        ]

    def act_at(self, time: float) -> str:
        act = [self.acts[0], *(it for it in self.acts if it.parts[0].start <= time)][-1]
        return f"{time - act.parts[0].start:.1f} s into `{act.name}`"


def cut(machine: Machine, diary: list[Entry]) -> list[tuple[str, Part]]:
    parts: list[tuple[str, Part]] = []
    for entry in diary:
        if entry["kind"] == "begin":
            parts.append((entry["act"], Part(machine, entry["at"])))
        if parts and not (entry["kind"] == "reading" and parts[-1][1].of("end")):
            parts[-1][1].entries.append(entry)
    for figures in (it for entry in diary if entry["kind"] == "guests" for it in entry["parts"]):
        for name, part in parts:
            if name == figures["name"] and abs(part.start - figures["start"]) < 5:
                part.guests = figures
    return parts


def ranks(values: Iterable[float | None]) -> list[float]:
    """The median, the value that covers 90%, and the highest. Empty if none is known."""
    known = sorted(it for it in values if it is not None)
    return [known[math.ceil(share * len(known)) - 1] for share in (0.5, 0.9, 1) if known]
