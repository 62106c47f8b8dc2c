"""The report of a run, in Markdown: its verdicts, and where the time went."""

import collections
import dataclasses
import functools
import math
import statistics
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

from fleet import Fleet
from gauges import EVERY_SECONDS
from records import Act, Entry, Part, Records, ranks
from verdicts import judge

MB = 1e6
REPAIR_BYTES_PER_SECOND = 1e9  # the default of the setting
BREACHES_SHOWN = 12
STAGES = {
    "computing": ["turn_before", "answer"],
    "sending": ["link", "draft"],
    "on flash": ["own_flash", "mirror"],
    "behind the disk's earlier writes": ["front_end", "window", "earlier_record"],
    "for a late or missing mirror": ["late_mirror", "no_mirror"],
    "for the array": ["journal", "write_through"],
    "for space": ["full_cache", "write_limit"],
    "for a takeover": ["takeover"],
}
DATA_THREAD = {
    "serving requests": ["small_requests", "small_reads", "large_requests"],
    "in repair and other background work": ["peers_bulk", "background"],
    "idle": ["polling", "asleep"],
    "without a core": ["descheduled"],
}
SWITCH = {"stop": "the last answers", "resume": "connecting", "finish": "`--finish`"}
Row = Sequence[object]
Figure = Callable[[Part], float | None]


def report(kit: Path, results: Path) -> bool:
    """Prints it, and returns whether every verdict was a pass."""
    records = Records(Fleet.read(kit), results)
    fleet, verdicts = records.fleet, judge(records)
    options = ", ".join(f"{key} {it}" for key, it in dataclasses.asdict(fleet.options).items())
    arrays = len(fleet.with_role("array"))
    print(f"{len(fleet.hosts)} hosts in {len(fleet.racks)} racks, with {arrays} arrays: {options}.")
    rows = [[it.claim, "**NO**" if it.breaches else "yes", it.evidence] for it in verdicts]
    table("Verdicts", "", ["claim", "holds", "evidence"], rows)
    for it in (it for it in verdicts if it.breaches):
        print(f"\nAgainst “{it.claim}”, {len(it.breaches)} in all:\n")
        for breach in it.breaches[:BREACHES_SHOWN]:
            print("-", " ".join(breach.split()))
    names = [f"`{it.name}`" for it in records.loaded]
    table(
        "Phases",
        "Seconds from the start of the act, among the machines that had such a phase.",
        ["act", "phase", "machines", "half", "90%", "last", "the last"],
        phases(records),
    )
    table(
        "Repair and its limit",
        "The limit is the bytes that were copied, spread evenly over all live hosts at the lesser of"
        " the median link's speed and `repair_bytes_per_second`. Links were measured before the"
        " load, all at once. Copying lasts from the first byte to the last. In a wave that"
        " includes the seconds for which stale owners are left cut off.",
        [
            "act",
            "MB copied",
            "ended at, s",
            "copying, s",
            "MB/s a host",
            "link, MB/s",
            "limit, s",
            "copying over it",
        ],
        repairs(records),
    )
    table(
        "Load, debt and destage",
        "Three figures are the median host's, the 90% host's and the highest. Each row ranks by itself.",
        ["", *names],
        load(records),
    )
    table(
        "Where the time went",
        "These are medians of the hosts. Shares of a write's time are from a trace of the act's first"
        " seconds: of all small writes, and then of the slowest 1%.",
        ["", *names],
        shares(records),
    )
    table(
        "Why the last were last",
        "The median of the first 90% of hosts to have their copies again, and then of the last 10%.",
        ["", *(f"`{it.name}`" for it in records.acts if it.is_fault)],
        stragglers(records),
    )
    busy = [it["generator_busy_share"] for _, it in records.of("guests")]
    print(f"\nThe busiest generator had work for {max(busy, default=0):.0%} of its time.")
    table("The commonest warnings", "", ["in the logs", "times"], records.warnings.most_common(10))
    return not any(it.breaches for it in verdicts)


def table(title: str, legend: str, head: Row, rows: Iterable[Row]) -> None:
    print(f"\n### {title}\n", *[f"{legend}\n"] * bool(legend), sep="\n")
    for row in head, ["---"] * len(head), *rows:
        print("|", " | ".join(map(cell, row)), "|")


def cell(value: object) -> str:
    if isinstance(value, list):
        return " / ".join(map(cell, value)) or "-"
    if isinstance(value, float | int):
        return f"{value:,.0f}" if value >= 10 else f"{round(value, 3):.2g}"
    return "-" if value is None else str(value)


def scaled(value: float | None, factor: float) -> float | None:
    return None if value is None else value * factor


def median(values: Iterable[float | None]) -> float | None:
    return next(iter(ranks(values)), None)


def phases(records: Records) -> Iterator[Row]:
    served: dict[str, list[Entry]] = collections.defaultdict(list)
    for _, run in records.of("guests"):
        for disk in run["disks"]:
            served[disk["name"]] += disk["long_waits"]
    for act in records.acts:
        times: dict[str, dict[str, float]] = collections.defaultdict(dict)
        for part in act.parts:
            name = part.machine.name
            for it in part.of("phase"):
                times[it["phase"]][name] = it["at"] - part.start
            ends = [
                spell["end"] - part.start
                for outage in part.of("outage")
                for spell in served[outage["disk"]]
                if spell["start"] <= outage["at"] <= spell["end"] + 1
            ]
            if ends:
                times["restarted guests have caught up"][name] = max(ends)
            if act.is_fault and part in act.hosts and part.unprotected():
                times["its disks have their copies"][name] = part.unprotected()[-1]
        for phase, of in sorted(times.items(), key=lambda it: statistics.median(it[1].values())):
            last = ", ".join(sorted(of, key=lambda name: -of[name])[:3])
            yield [f"`{act.name}`", phase, len(of), *ranks(of.values()), last]
        yield [f"`{act.name}`", "**the whole act**", len(act.parts), "", "", act.seconds(), ""]


def repairs(records: Records) -> Iterator[Row]:
    link = median(records.links.values())
    for act in (it for it in records.acts if it.is_fault and link):
        copied = sum(it.growth("repaired_bytes") for it in act.hosts)
        seconds = max((at for it in act.hosts for at in it.unprotected()), default=0)
        if link and copied and seconds:
            each = copied / len(act.hosts)
            limit = each / min(link, REPAIR_BYTES_PER_SECOND)
            rises = [at for it in act.hosts for at, _ in it.rises("repaired_bytes")]
            copying = max(rises) - min(rises) + EVERY_SECONDS
            rates = [each / MB / copying, link / MB]
            yield [f"`{act.name}`", copied / MB, seconds, copying, *rates, limit, copying / limit]


def load(records: Records) -> Iterator[Row]:
    def guests(kind: str, figure: str) -> Figure:
        return lambda it: scaled(it.guests[kind][figure], 1e-3) if it.guests else None

    def total(act: Act, count: Callable[[dict[str, float], dict[str, float]], float]) -> float:
        parts = [it.guests for it in act.parts if it.guests]
        return sum(count(it, it["writes_us"]) / float(it["seconds"]) for it in parts)

    def first(name: str, factor: float = 1) -> Figure:
        return lambda it: scaled(next(iter(it.readings(name)), None), factor)

    def longest(step: str, part: Part) -> float | None:
        return scaled(max((it[step] for it in part.of("switch")), default=None), 1e3)

    def destaged(array: Part) -> float | None:
        return scaled(array.rate("received"), 1 / MB / len(records.fleet.hosts_of(array.machine)))

    acts = records.loaded
    yield [
        "writes a second: offered, done",
        *(
            [total(it, lambda _, due: due["count"]), total(it, lambda part, _: part["writes_done"])]
            for it in acts
        ),
    ]
    figures: dict[str, Figure] = {
        "a typical write, ms": guests("writes_us", "p50"),
        "its limit, a bare round trip": lambda it: scaled(
            median(it.readings("round_trip_us")), 1e-3
        ),
        "the slowest 1% of writes, ms": guests("writes_us", "p99"),
        "the slowest 1% of reads, ms": guests("reads_us", "p99"),
        "flash at its fullest, %": lambda it: scaled(max(it.readings("full"), default=None), 100),
        "own logs at the start, MB": first("log_bytes", 1 / MB),
        "age of the oldest at the start, s": first("oldest"),
        "hedges before the start": first("hedges"),
        "writes that went through": lambda it: it.growth("write_throughs"),
        "repair of its disks, MB/s": lambda it: scaled(it.rate("repaired_bytes"), 1 / MB),
        f"destage, operations a second (budget: {records.fleet.options.array_iops})": (
            lambda it: it.rate("array_ops")
        ),
    }
    for step, name in SWITCH.items():
        figures[f"a switch-over: {name}, longest ms"] = functools.partial(longest, step)
    for name, figure in figures.items():
        yield [name, *(ranks(map(figure, it.with_role("host"))) for it in acts)]
    yield [
        "destage, MB/s a host, by array",
        *(ranks(map(destaged, it.with_role("array"))) for it in acts),
    ]


def shares(records: Records) -> Iterator[Row]:
    def traced(act: Act, table: str, names: list[str]) -> list[float | None]:
        traces = [it for part in act.hosts for it in part.of("trace")[:1]]
        return [
            median(
                round(100 * sum(it[table][name] for name in names) / sum(it[table].values()))
                for it in (trace[writes] for trace in traces)
                if any(it[table].values())
            )
            for writes in ("all", "slowest")
        ]

    def sending(part: Part) -> float | None:
        link = records.links.get(part.machine)
        return scaled(part.rate("sent"), 100 / link) if link else None

    acts = records.loaded
    figures: dict[str, Figure] = {
        "the machine's cores: idle, %": lambda it: scaled(it.share_of_cores("idle"), 100),
        "taken by a hypervisor, %": lambda it: scaled(it.share_of_cores("stolen"), 100),
        "the daemon's cores": lambda it: scaled(it.rate("own_ticks"), 0.01),
        "the link: sending, % of its speed": sending,
    }
    for name, figure in figures.items():
        yield [name, *(median(map(figure, it.hosts)) for it in acts)]
    for role in "etcd", "array":
        cores = (ranks(map(figures["the daemon's cores"], it.with_role(role)))[2:] for it in acts)
        yield [f"the busiest {role}'s cores", *cores]
    for name, stages in STAGES.items():
        yield [f"a write: {name}, %", *(traced(it, "stages_us", stages) for it in acts)]
    for name, kinds in DATA_THREAD.items():
        yield [
            f"its data thread meanwhile: {name}, %",
            *(traced(it, "behind_us", kinds) for it in acts),
        ]


def stragglers(records: Records) -> Iterator[Row]:
    def split(act: Act) -> list[list[Part]]:
        hosts = sorted(
            (it for it in act.hosts if it.unprotected()), key=lambda it: it.unprotected()[-1]
        )
        first = len(hosts) - math.ceil(len(hosts) / 10)
        return [hosts[:first], hosts[first:]]

    def cause(parts: list[Part]) -> str:
        slow = (it for part in parts for it in part.readings("slow"))
        causes: collections.Counter[str] = sum(
            map(collections.Counter, slow), collections.Counter()
        )
        return causes.most_common(1)[0][0] if causes else "nothing"

    groups = [split(it) for it in records.acts if it.is_fault]
    figures: dict[str, Figure] = {
        "began to lack copies, s": lambda it: it.unprotected()[0],
        "had them again, s": lambda it: it.unprotected()[-1],
        "more work: MB repaired": lambda it: it.growth("repaired_bytes") / MB,
        "more work: load, over the mean": lambda it: it.machine.share,
        "more work: hedges": lambda it: max(it.readings("hedges")),
        "a slower machine: link, MB/s": lambda it: scaled(records.links.get(it.machine), 1 / MB),
        "a slower machine: round trip, ms": lambda it: scaled(
            median(it.readings("round_trip_us")), 1e-3
        ),
        "a slower machine: cores taken, %": lambda it: scaled(it.share_of_cores("stolen"), 100),
        "a fault: cut off": lambda it: len(it.of("cut")),
        "waiting for others: idle cores, %": lambda it: scaled(it.share_of_cores("idle"), 100),
    }
    for name, figure in figures.items():
        yield [name, *([median(map(figure, parts)) for parts in it] for it in groups)]
    yield ["what they named most as slow", *([cause(parts) for parts in it] for it in groups)]
