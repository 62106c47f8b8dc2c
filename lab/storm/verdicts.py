"""Judges a run. What was not observed has not passed."""

import collections
from dataclasses import dataclass

from records import Records

FULLEST = 0.9
LONG_SECONDS = 1.0
CLOCKS_AGREE_SECONDS = 0.1


@dataclass
class Verdict:
    claim: str
    evidence: str
    breaches: list[str]


def judge(records: Records) -> list[Verdict]:
    return [it(records) for it in (all_ran, nothing_lost, repair_ends, no_long_waits, never_full)]


def all_ran(records: Records) -> Verdict:
    fleet, played = records.fleet, {it.name for it in records.acts}
    wanted = ["age", "host", "rack", *(f"wave {it}" for it in fleet.wave), "verify"]
    breaches = [f"{it.name} has no file" for it in fleet.machines if it not in records.diaries]
    breaches += [f"`{it}` was not played" for it in wanted if it not in played]
    for act in records.acts:
        breaches += [f"{it.machine.name} left `{act.name}`" for it in act.parts if not it.of("end")]
    breaches += [f"{who.name}, `{it['act']}`: {it['text']}" for who, it in records.of("problem")]
    return Verdict("Every step ran.", f"{len(records.diaries)} machines reported.", breaches)


def nothing_lost(records: Records) -> Verdict:
    breaches = [
        f"{who.name}: {it['text']}" for who, it in records.of("problem") if "WRONG" in it["text"]
    ]
    last = records.acts[-1].parts if records.acts and records.acts[-1].name == "verify" else []
    images = {it["host"]: it for part in last for it in part.of("images")}
    read = {part.machine for part in last if part.of("read back")}
    for host in records.fleet.hosts:
        breaches += [f"{host.name}'s disks were not read back"] * (host not in read)
        breaches += [f"{host.name}'s volumes were not checked"] * (host.name not in images)
    outages = outages_of(records)
    for _, run in records.of("guests"):
        for disk in run["disks"]:
            for at in disk["failures"]:
                if not any(began <= at <= ended for began, ended in outages[disk["name"]]):
                    breaches.append(f"{disk['name']} had an error {records.act_at(at)}")
    in_reads = sum(
        it["checked_sectors"] for _, it in records.of("guests") + records.of("read back")
    )
    checked, sectors = (
        sum(it[n] for it in images.values()) for n in ("checked_sectors", "sectors")
    )
    evidence = (
        f"Reads checked {in_reads:,} sectors. The arrays' files were checked in {checked:,} of"
        f" {sectors:,}; the rest were last given a write that was not acknowledged."
        f" {len(records.of('haunted'))} old guests were not served by their stale owners."
    )
    return Verdict("Nothing is lost, and no answer is wrong.", evidence, breaches)


def repair_ends(records: Records) -> Verdict:
    faults, breaches = [it for it in records.acts if it.is_fault], []
    for act in faults:
        if not any(it.of("repaired") for it in act.parts):
            breaches.append(f"it did not in `{act.name}`")
        # Giving an evacuation up ends its repair too.
        for part in (it for it in act.parts if it.of("evacuating")):
            if all(it["phase"] != "evacuated" for it in part.of("phase")):
                breaches.append(f"{part.machine.name}'s evacuation did not in `{act.name}`")
        idle = [it for it in act.with_role("host") if not (it.guests and it.guests["writes_done"])]
        breaches += [
            f"{it.machine.name}'s guests were not seen to write in `{act.name}`" for it in idle
        ]
    breaches += ["there was no fault"] * (not faults)
    return Verdict(
        "Repair ends while the load goes on.", f"There were {len(faults)} faults.", breaches
    )


def outages_of(records: Records) -> dict[str, list[tuple[float, float]]]:
    """From the failure of a disk's own host until its guest was started again."""
    outages = collections.defaultdict(list)
    for _, it in records.of("outage"):
        outages[it["disk"]].append((it["began"] - CLOCKS_AGREE_SECONDS, it["at"]))
    return outages


def no_long_waits(records: Records) -> Verdict:
    """A spell of long waits is judged by its first second, since the rest queued behind that."""
    heavy, outages = collections.defaultdict(list), outages_of(records)
    for _, reading in records.of("reading"):
        for name in reading.get("heavy", ()):
            heavy[name].append(reading["at"])
    breaches, excused = [], collections.defaultdict(list)
    for _, run in records.of("guests"):
        # The stutter that ages the logs is a fault of every host.
        for disk in run["disks"] if all(it["name"] != "age" for it in run["parts"]) else ():
            for spell in disk["long_waits"]:
                name, start, longest = disk["name"], spell["start"], spell["longest"]
                if any(a <= start + LONG_SECONDS and start <= b for a, b in outages[name]):
                    excused["whose host had failed"].append(longest)
                elif any(abs(at - start) <= LONG_SECONDS for at in heavy[name]):
                    excused["beyond their fair share"].append(longest)
                else:
                    own = f" (the generator held one back for {spell['lateness']:.1f} s)"
                    text = f"{name} waited {longest:.1f} s, {records.act_at(start)}"
                    breaches.append((longest, text + own * (spell["lateness"] > 0.1)))
    evidence = " ".join(
        f"Disks {why} had {len(it)} such spells, with waits of up to {max(it):.1f} s."
        for why, it in excused.items()
    )
    claim = "No disk within its fair share waits for a second, unless its own host has failed."
    unseen = ["no guest was observed"] * (not records.of("guests"))
    return Verdict(claim, evidence, unseen + [text for _, text in sorted(breaches, reverse=True)])


def never_full(records: Records) -> Verdict:
    readings = [
        (it["full"], who.name, it["at"]) for who, it in records.of("reading") if "full" in it
    ]
    fullest = {name: (full, at) for full, name, at in sorted(readings)}
    breaches = [
        f"{name} was {full:.1%} full {records.act_at(at)}"
        for name, (full, at) in fullest.items()
        if full > FULLEST
    ]
    breaches += [
        f"{it.name} was never read" for it in records.fleet.hosts if it.name not in fullest
    ]
    evidence = f"The fullest reached {max(readings, default=(0,))[0]:.1%}."
    return Verdict("No host passes 90% full.", evidence, breaches)
