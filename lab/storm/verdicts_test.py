#!/usr/bin/env python3
"""Checks that each verdict of a storm fails on the diaries of a run that breaks it."""

import gzip
import json
import tempfile
import unittest
from pathlib import Path

from fleet import Fleet, Machine, Options
from records import Entry, Records
from verdicts import judge

ACTS = ["age", "load", "host", "rack", "verify"]
HOST = Machine(0, "somewhere", "host", "rack1", 1)
RAN, NOTHING_LOST, REPAIRED, NO_WAITS, NOT_FULL = range(5)


def good_diary() -> list[Entry]:
    """Act N lasts from second 100 N to 100 N + 99."""
    diary: list[Entry] = []
    for n, act in enumerate(ACTS):
        entries: list[Entry] = [{"kind": "begin"}, {"kind": "reading", "full": 0.9}]
        if act == "verify":
            entries.append({"kind": "read back", "checked_sectors": 1})
            entries.append({"kind": "images", "host": "h0", "checked_sectors": 1, "sectors": 1})
        else:
            parts = [{"name": act, "start": 100 * n, "writes_done": 1}]
            entries += [{"kind": "repaired"}, guests(parts=parts)]
        diary += [it | {"act": act, "at": 100 * n} for it in entries]
        diary.append({"kind": "end", "act": act, "at": 100 * n + 99})
    return diary


def guests(parts: list[Entry] = [], waits: list[float] = [], failures: list[float] = []) -> Entry:
    spells = [{"start": it, "end": it + 2, "longest": 1, "lateness": 0} for it in waits]
    disks = [{"name": "d", "long_waits": spells, "failures": failures}]
    return {"kind": "guests", "at": 0, "parts": parts, "disks": disks, "checked_sectors": 1}


def broken(*more: Entry, without: str = "") -> set[int]:
    diary = [it for it in good_diary() if it["kind"] != without] + list(more)
    diary.sort(key=lambda it: it["at"])
    with tempfile.TemporaryDirectory() as folder:
        file = json.dumps({"name": HOST.name, "diary": diary, "warnings": {}})
        Path(folder, "h0.json.gz").write_bytes(gzip.compress(file.encode()))
        records = Records(Fleet([HOST], [1], Options(wave_racks=0)), Path(folder))
    return {n for n, verdict in enumerate(judge(records)) if verdict.breaches}


class Verdicts(unittest.TestCase):
    def test_a_good_run_passes(self) -> None:
        self.assertEqual(broken(), set())

    def test_what_was_not_observed_has_not_passed(self) -> None:
        self.assertEqual(broken(without="end"), {RAN})
        self.assertEqual(broken(without="images"), {NOTHING_LOST})
        self.assertEqual(broken(without="read back"), {NOTHING_LOST})
        self.assertEqual(broken(without="repaired"), {REPAIRED})
        self.assertEqual(broken(without="guests"), {REPAIRED, NO_WAITS})
        self.assertEqual(broken(without="reading"), {NOT_FULL})

    def test_an_evacuation_that_was_given_up_is_a_repair_that_did_not_end(self) -> None:
        began = {"kind": "evacuating", "at": 310}
        self.assertEqual(broken(began), {REPAIRED})
        self.assertEqual(broken(began, {"kind": "phase", "phase": "evacuated", "at": 320}), set())

    def test_wrong_data_is_a_loss(self) -> None:
        problem = {"kind": "problem", "act": "rack", "at": 310, "text": "d: WRONG DATA"}
        self.assertEqual(broken(problem), {RAN, NOTHING_LOST})

    def test_a_failed_host_excuses_only_its_own_disk_and_only_meanwhile(self) -> None:
        outage = {"kind": "outage", "disk": "d", "began": 210, "at": 215}
        meanwhile = guests(waits=[210], failures=[212])
        self.assertEqual(broken(meanwhile, outage), set())
        self.assertEqual(broken(meanwhile, outage | {"disk": "e"}), {NOTHING_LOST, NO_WAITS})
        self.assertEqual(broken(guests(waits=[208.5]), outage), {NO_WAITS})
        self.assertEqual(broken(guests(waits=[216]), outage), {NO_WAITS})
        self.assertEqual(broken(guests(failures=[216]), outage), {NOTHING_LOST})

    def test_a_disk_may_wait_only_while_it_is_beyond_its_fair_share(self) -> None:
        heavy = {"kind": "reading", "at": 150, "heavy": ["d"]}
        self.assertEqual(broken(guests(waits=[150.5]), heavy), set())
        self.assertEqual(broken(guests(waits=[152]), heavy), {NO_WAITS})

    def test_one_reading_over_90_percent_is_too_many(self) -> None:
        self.assertEqual(broken({"kind": "reading", "at": 150, "full": 0.901}), {NOT_FULL})


if __name__ == "__main__":
    unittest.main()
